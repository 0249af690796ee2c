# Credentials that work only if their command commits

## Problem

Release 0.1 signed a certificate, then sent the command that enrolls it. Nodes accepted every root-signed certificate with an
unknown name or a higher generation, because a node with an old disk must accept its replaced peers. Hence:

- A timed-out `operators issue` left an administrator whom `operators list` did not show and `operators revoke` did not know.
- A timed-out `nodes replace` left a key that survived `nodes revoke`, and a second `nodes replace`, which reused its generation.
- When the reply to an operator's own renewal was lost, the retry got 403, and the command deleted the only valid bundle.
- Renewal was a command, and commands need TLS. Five years after `init`, all certificates expired together, and nothing could renew them.

The earlier checks covered commands that succeed or are refused. None let an issuing command time out and then used its files.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| The log lists each public key, and nothing else is accepted | A cloud node with an empty disk knows only the genesis. It would refuse replaced peers, and the operator who comes to restore it |
| As above, but lenient while a node has no leader | An unlisted key would work during every outage |
| Sign only after the commit | A renewal that commits after its timeout leaves its operator without any certificate |
| **A provisional certificate before the commit, a confirmed one after it** | Chosen |

## Choice

The bundle is synced first, with `OU=provisional` in its subject. The command carries the public key, and a provisional
certificate is accepted only by a log that lists exactly that key. After the commit, the command signs the key again without the mark. A
confirmed certificate thus proves that the log once listed it, and an older log may accept it. A command that is repeated with the same
output directory finds its bundle and finishes.

An operator must be listed whenever a read barrier passes, which also stops the unlisted certificates of release 0.1. A restore
needs a credential that the node's own log lists, or the root key, and enrolls a listed caller unless the backup revokes them. For nodes, a confirmed higher generation stays acceptable, or an old backup could
cost the quorum; `nodes revoke` refuses all generations. `operators recover` presents the root certificate itself, so it creates no
unlisted credential. `renew` signs the same key and subject again, which changes nothing that the log lists, and so needs no cluster.

What remains: a node that runs on a provisional certificate, because its timed-out command was never repeated, is refused by a peer
with an older log until that peer has caught up.

## Narrowing the exceptions

| Exception | Now |
|---|---|
| The root certificate was accepted on every route | Only for enrolling an operator, a restore, an override, and the three reads that those need |
| A confirmed operator certificate newer than the log could restore and override. An administrator who was issued and revoked after the backup could thus enroll again | Refused. The command presents the root key instead, if it has the authority directory |
| The same certificate reads `status` without a quorum | Kept: after disk loss, it is how most operators learn what happened |
| A confirmed node certificate newer than the log | Kept. A node with an empty disk could not otherwise catch up from replaced peers. Refusing it only on the leader would lock out gateways that were replaced after a restored backup, while that log still accepted their old keys |

What remains: an empty node's log is the genesis, so it lists the first administrator even if that one was revoked later. The backup
refuses such a caller only if it has the revocation.

## The remembered cloud registry

The root key signs the three cloud keys and the set's generation, but not each node's address and generation. Checking the signature
alone would therefore not have sufficed. A client never refuses a key of the signed set, requires the nodes' generations to sum to at most the
set's, and learns a registry only from a node whose key is in it.
