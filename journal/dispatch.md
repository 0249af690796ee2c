# Dispatch

In 0.3.0 an alarm had no location, one leak gave a row per sensor, and nobody could close one. So repairs became labels only through a hand-made file and an administrator.
One constraint shaped everything: alarms merge by set union and outlast an outage, while the log needs a quorum. Options without a number were only reasoned.

## Groups

| Option | Result |
|---|---|
| Name a group after its loudest alarm | The name changes with each night's scores |
| Cluster the open alarms at each request | It splits, and is renamed, when its first or middle alarm ends |
| The leader commits each alarm's group | Stable, but no groups in a storm, and an entry for each alarm |
| Each node stores its choice, and the earlier one wins | Two nodes that see two alarms in opposite order can leave each as its own group |
| Join the nearest earlier alarm, and never merge | IDs never change, but three sensors in a line give two visits if the middle one reports last |
| **Components over all alarms that were open together, named after the first logged** | No storage, and the same on every node. A merge retires the younger ID |

Any member's number names its group, so a retired ID still works. That also covers two alarms of the same second, whose order a node may see change.
A closure ends an alarm's links. Otherwise a pump that was closed as `no_leak` would lend its ID, and so its old work order, to every later leak beside it.

The search starts from the listed alarms, so years of history cost one tree. Pairs grow quadratically where many sensors have a depot's coordinates, so an alarm with over 1,024 neighbors had no link.
Single linkage can chain across a town in rain. That is harmless in a list and wrong in a label, so `close` refused a wide group.
Both limits gave wrong answers, and [were replaced](bugs/groups-in-rain.md).

## Labels after a repair

A dispatcher usually closes on the day of the repair, when no later clip exists.

| Option | Result |
|---|---|
| `no_leak` from the repair on, with an open end | A failed repair trains the model on leaks called `no_leak` |
| Only up to the closure | Usually labels nothing |
| **Up to the closure unless a night was loud, and later the quiet nights that end the alarm** | The model's own verdict selects those nights, so [`evaluate` omits them](bugs/evaluation-counted-own-labels.md). Training gains the pair of one site before and after |

The rehearsal showed an alarm whose first night was a month older than the next. Labelling from there would have overridden the sensor's own labels of those clips, so a label starts after the last long gap.

One loud night may be the crew's flushing, so two reopen. Storing that as one more `leak` event would race with the end of the alarm on another node. It is an action instead:
every node derives and shows it, and the leader commits it with its labels. A closure changes the strata but publishes no version, since `retrain` adopts them, and a dispatcher must not be able to end a round.

A closure could hide three things: a later silence, since a sensor with an open alarm gets no other; an `uncertain` alarm that becomes a leak; and a new leak beside a known noise, hence the 30 days.
An assigned alarm that ends stays listed, or it would vanish before anyone had entered its outcome.

## Undoing a closure

The label table stores only changes, and is compacted, so it cannot say what a closure has covered. The first version withdrew the closure's ranges wherever they still had its value.
That deleted the imported labels beneath, and those that a later import had confirmed. A replay model now checks random histories; the first version failed 8 of 8.

| Option | Result |
|---|---|
| Save the covered labels in the action | Wrong after a later import of the same value, which leaves no trace, and for overlapping closures that are undone out of order |
| Imports in their own table, with closures as an overlay | Doubles 10,000,000 rows, and every reader must merge them |
| **A small table of the closures' rows in order, with the value beneath, and a row wherever an import hides one** | Exact. It grows only with closures, even if an export is imported daily |

A verdict used to forget its closure, so a mistaken repair could not be undone. An alarm's record now has a stack of visits.

## The stream's cursor

| Option | Result |
|---|---|
| A position in the log | No events in an outage |
| A time, less a margin | Misses an event that a cut-off node logged earlier |
| Each node's order of arrival | Needs a stored journal, and repeats everything after each failover or old disk |
| **Digests of six prefixes of what was read** | No state in the cloud. A late event repeats at most the next longer distance: 4, 32, 256, 4,096 or 65,536 events |

Distances count events and not seconds, because a whole morning's alarms share a few seconds, and one wrong clock would otherwise make every later event late.
An event that arrives after its alarm's later ones cannot be both delivered and in order. The forwarder sends it, and then those again, so the last one received is right.

Events can also vanish: in a restore, or as a lone node's verdict that a command on the other side has prevented. The forwarder used to repeat those last.
New IDs for the whole stream after a restore would have paged every old leak again, and a summary event from the cloud cannot name an alarm that the backup lacks.
So the forwarder repeats an event only when the stream has repeated it, and reports the rest as `discarded`. A sequence holds the action's entry, which no restore reuses.

## Storage

Locations were first planned as sorted runs with geometric merges. Once the log replicated parts as byte patches, fixed-width rows and an append-only heap did the same without merging or decoding.
The device status could have been part of the contact row, but a gateway that never heard it would then overwrite it with its later contact. It has its own row and time, and travels only after a change.

## Speed

All figures are for 1,000,000 sensors and 20,000 alarms, with every process on 2 cores of a busy machine. On an idle cluster `alarms` took 0.8 s at once, so nothing is cached.
After an import of 100,000 labels it took 3.2 to 3.8 s, and even `status` 2.5 s: each turn of a request waited for a step of the derivation.

| Change | `alarms`, during that backlog |
|---|---|
| Every request slows the routine steps, and not only a read of alarms after its barrier | 1.2 to 1.4 s (two runs), but 2.9 s (median of five) while the relabelled sensors with alarms were in the urgent queue |
| A change of labels is never urgent | 1.85 s (median of five), at worst 2.5 |

The complete `sensors list` misses the 2 s: 3.4 s as a table and 7.3 s as CSV on an idle cluster. One format operation per 4,096 rows was no faster than padding each column with `map`.
Binary columns and formatting in NumPy might reach the limit for the table, at the price of a second implementation of each format; that was not built. The filters answer the daily questions.
