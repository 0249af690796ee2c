# `nodes replace` left the old key working

**Found by** an independent test of the operator's tools.

**Symptom.** The command exited with 0 and the stolen key stayed up, if the output directory held that node's earlier bundle. After a
restore from disk loss it even enrolled the stolen key anew, from the default directory. A third way was suspected and reproduced: an earlier
replacement had committed, timed out, and was never repeated.

**Cause.** Any bundle of the node was taken for an interrupted attempt. Its command ID is a hash of its key, so the log answered with the first result.

**Fix.** A bundle is reused only with its explicit `--command-id`, or if its key was never enrolled. Otherwise the command writes a new key, or
refuses the directory. A gateway's generation skips every confirmed bundle under `nodes/`, because pair keys derive from the generation. Commands
that issue bundles hold a lock on the authority, since two concurrent `nodes add` took each other's bundle in the same way.

**Cost.** After a timeout that did commit, repeating the command without its ID replaces the key once more. The message names the ID.

**Tests.** `tests/cli/test_node_replacement.py`.
