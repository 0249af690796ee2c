# Signatures name their model

**Problem.** A mask means something only together with the frozen weights, the widths and the feature scaling. No signature named those: a cluster had one model for life.
To move a fleet to a new model, the cloud must sign masks of two models with the same keys. Two models of the same size, such as two seeds, then accept each other's masks, and a lying gateway
could give a sensor a validly signed release that scores noise. Sensors of 0.4.0 and 0.5.0 cannot be updated by radio, so the signed bytes of their model must not change.

**The ID** is the SHA-256 of the specification of the features and the network, the seed, the mask's bits, the widths and the scaling (`compute_model_id`). The specification's hash alone omits the last four.
It leaves out the schedule, the learning rate, the voted layers and the rule's version, which change no score, so `configure` keeps the ID. Its layout is fixed bytes and not MessagePack, so a firmware can check downloaded settings against it.

## Options

| Design | Bytes on the radio | Old sensors | Why not |
|---|---|---|---|
| Every model signs its ID | 0 | Refuse every version | They must keep working |
| Two certificates for the first model, with and without the ID | 0, or 129 in a mixed broadcast, which is 8% of a release | Work | The certificate without the ID stays valid, so the other one adds nothing |
| The ID in the version's hash | 0 | Work, with the same exception | Stored votes, journals and stage samples use those hashes, and shared clips have none |
| The ID in each section | 32 | Work | The receiver must compare it anyway. If it forgets to, the signature still verifies |
| **The first model signs as before. Any other signs format 2, with its ID after the cluster ID** | 0 | Work | |

A cluster has exactly one first model, since `init` draws the cluster ID together with it, and a restore keeps both. So the cluster ID names that model. The two formats differ in the digit after the
object's kind, and both IDs have a fixed size, so no content of one model is a content of another. A sensor never reads the ID from a message. It supplies that of the settings with which it decoded the mask, so a missing comparison cannot accept anything.

Teachers and shared clips sign it too: a teacher is a mask, and shared clips are features of one specification.

## What a second model needs

No signed content changes again. `Version`, `Release` and `Teacher` have a `model_id`, which `ClusterParameters.signed_model_id` supplies, and gateways verify with that field.

- Numbers come from one counter for all models, and only rise. A return to the first model is a new version and release with an empty `model_id`, which old sensors accept.
- The log keeps the last version and release of the model that does not train. After a change of the key set, the certifier signs those again.
- A sensor names the models that it can run, and a gateway sends it only their sections. A sensor that names none has the first model.
- The command sets `is_later_model` together with the new settings. It must refuse settings whose ID is that of a model in the log, so that one model has one signed form.

No command creates a second model yet. `tests/cloud/test_later_model.py` runs a schedule of one on the production nodes.
