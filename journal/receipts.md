# What is durable at each receipt

Several faults had one shape: a success was sent, or state was changed, before the step that justified it. This list comes from reading every path that confirms something.
The rule is to validate with the loader's decoder, authorize, store, replicate, and only then answer. `Host` holds back each message and callback until the store is synced, so "sent" implies "synced here".

## To a sensor

| Reply | Durable at that moment | If that copy is lost |
|---|---|---|
| Vote received | On this gateway | The sensor offers it to the other gateway, and declares it until its outcome is committed |
| Vote saved | On both of the district's gateways | The outcome is `lost` |
| A report's receipt | In this gateway's queue | The sensor also reports to its other gateway |
| A receipt with `is_saved` | This report in the queue. The sensor's earlier ones also on at least one cloud node, and they stay queued until two have them | It takes the loss of two nodes |

## Between nodes

| Message | Durable at that moment |
|---|---|
| `WitnessAccepted` | The header, on that gateway |
| A cloud node's `Status` with an accepted entry | The entry and its parts, on that node |
| `VoteCopiesReceipt` | The listed votes, on the partner |
| `UncountedVotesReceipt` | A committed entry with those votes |
| `RevocationsReceipt` | The signed list, on that gateway |
| `UploadReceipt` with `is_stored` | The reports, in their records or deferred, on that cloud node, except those that it refuses for good. The cursor never precedes them |
| `CopyStatus` from `COMPLETE` on | All rows that the node's pass or the backup's pages had, with the flag in the same or a later transaction |
| `PassMarker` | Nothing new. The announced rows have every report before its cursors |
| `LabelPagesReceipt`, `DigestReceipt`, `LineProbeReceipt` | Nothing. They pace a session, and each new session sends everything again |

## To an operator

| Success | Durable at that moment |
|---|---|
| A command, or `/v1/pair-keys` | The entry on two cloud nodes, and its header on 60% of the gateways. A dispatcher's action and its labels are in that entry |
| A command that revokes or replaces a key | Also the list on 60% of the gateways, or on all that were connected since, if the command has cost the quorum |
| `bootstrap` | The certificate in the authority, and the mark on the node that accepted it. No entry exists yet, and its peers adopt the mark |
| `nodes override-quorum` | The entry, which a second cloud node knows to be committed. If it restores a backup, the command also waits as `restore` does |
| `/v1/recovery-pages` | The validated pages, on that node. Nothing reads them yet |
| `/v1/recovery` with `are_reports_pending` | The restore's entry, as for an override. Only a request that names `pages_hash` gets this reply |
| `restore --after-disk-loss`, and any other reply of `/v1/recovery` | Also the backup's rows, on two cloud nodes. The gateways' later reports are still on their way |
| `backup` | The synced file, whose checksum and log are verified. It has the rows that the node and its live peers had when the request began. A retry within 30 s keeps the first attempt's starting point |
| `status --wait` | All three cloud nodes have the log and current reports |
| A listed alarm or event | Its report on the gateway and on that node. The event itself is derived, is synced with that node's next write, and reaches its peers within about a second |
| The forwarder's cursor | The events before it, in the forwarder's state file |

## What the reading found

- A restore [merged before it decided](bugs/refused-restore-merges-reports.md), and [succeeded with one copy](bugs/restored-reports-on-one-node.md).
- A revocation could be [acknowledged without holders](bugs/revocation-acknowledged-without-holders.md).
- A backup [omitted a damaged row](bugs/link-reset-ends-copy.md) without an error.
