# A change costs its own size

**Problem.** An entry replaces whole parts. Enrolling one of 2,000,000 sensors replaced the fleet, the names and the pair keys: 128 MB per follower and 35 s in 0.3.0, and the
report keys had added 48 MB since. Each of the sensor's gateways got its whole assignment twice, 1.1 MB at 50,000 sensors. The command downloaded the list of all sensors two or three times.

## In the log

`python -m experiments.part_deltas` adds one sensor to the pair keys of 2,000,000, on 80 gateways. The bytes include the entry's part hashes.

| Option | Bytes | CPU s | |
|---|---|---|---|
| The whole part | 96,005,972 | 0.13 | |
| Compress it | 71,598,706 | 2.21 | Keys are random |
| Chunks of 64 KiB | 10,617,184, at worst 78,971,184 | 0.20 | An insertion shifts all later chunks |
| One part per gateway | 2,399,416; 223,032 at 4,000 gateways | 0.13 | Every entry would name 4,000 parts, and the other tables need another scheme |
| **Patches as stored parts** | **508**; 492 at 4,000 gateways | 0.15 | Chosen |
| Patches inside `Accept` and the disk's rows | Not built | | Catch-up, repair and backups would each need to know of them. A follower that missed one entry would fetch the whole part |
| A base and typed additions, for each table | Not built | | Only this avoids the copies. It needs four mechanisms and migrations, and still leaves the command IDs and the manifest |

Patches leave Paxos, storage, transfer and the backup's format as they were, and old data is a base without patches. They also cover the command IDs and the manifest, which grew by 35 bytes with
each command. A new patch absorbs smaller ones, so an entry names few. In 50,000 enrollments (`--sensors 100000 --enrollments 50000 --designs patches`) the median entry had 1.2 kB, the mean 2.7, p99 27 and the largest
141 kB. **The bound is amortized:** after 24 sealed patches, which those did not reach, one entry carries the whole part.

A byte search alone loses its alignment in columns of zeros, so the comparison follows the MessagePack structure, as a hint only.

## Elsewhere

Each was found in a trace of `benchmarks.change_costs --trace`, or in a log of the messages. Milliseconds are one node's CPU at 2,000,000 sensors.

| Cost of one change | Before | After |
|---|---|---|
| A gateway's assignment | Whole | A patch. Followers keep the bases too, so it holds after a failover |
| An upload of keys | An update and a preparation for every gateway | Only for those whose keys changed |
| `estimate_missed_share`, a pass over the fleet | 350 to 500 ms | About 70, from the cohort index |
| The cohort index, sorted again | 130 to 280 ms | 20 to 36 |
| The first label import, which extends `strata` by zeros | 2.0 MB | 24 kB, with runs of zeros as pieces |
| The sweep of the alarms | Restarted, which also reset the confirmation of silent sensors | Only the changed sensors |
| Relayed headers and updates, once per gateway | 0.3 and 1.1 kB each, at 80 gateways | Compressed from 512 gateways on |
| Names, rosters and required keys | Rebuilt | By enrollment, district and gateway |

**Wrong guesses.** The patches alone did not make the command fast: the cohort cost more CPU than the keys. The deterministic simulation first patched even the 60 bytes of `control`.
A pause and a resume then left another hash, which hid a removed guard from its test. msgspec 0.23 crashes on a union of a fixed tuple and a constrained integer.

## Results

docs/reference/benchmarks.md has the figures. **The leader's CPU still grows with the fleet.** An enrollment takes 0.11 s at 1,000 sensors, and 0.8 s at 2,000,000 once its caches are filled. About 0.3 s of that
encodes, assembles and decodes the key tables, and the rest is mostly NumPy passes over the columns. At 4,000 gateways it takes 3.5 to 6.3 s, and that was not profiled. An enrollment is two entries and a revocation list, each
an exchange with every gateway, and about ten requests. Next: commit the keys in the enrollment's own entry, and keep added keys in a part of their own.
The topology is not patched, and a new epoch changes every cell of the cohort plan, 42 bytes per district and plan.

## Changing one of 2,000,000 sensors

`python -m benchmarks.change_costs --repeats 2` has 80 gateways on 8 cores, and `python -m benchmarks.many_gateways DIR --steps pause,changes` 4,000 on 18. Each ran once, on AMD EPYC.
The limits are 3 s and 1 MB per follower, and the goals 1 s and 50 kB. A follower's bytes include what it relays to gateways.

| Range of medians, or of two commands | Seconds, 80 gateways | kB per follower | Seconds, 4,000 gateways | kB per follower |
|---|---|---|---|---|
| `sensors revoke` | 0.6 to 0.7 | 21 | 1.7 to 2.2 | 87 |
| With `--now` | 0.8 | 83 | **3.0 to 3.9** | 908 |
| `sensors enroll` | 1.4 to 2.5, at worst **3.02** | 48 | **3.6 to 5.1** | 222 |
| With `--now` | 1.7 to 2.3 | 111 | **6.1 to 6.6** | 937 |

A gateway gets 1 to 4 kB, and once 18. The leader's CPU time [still grows with the fleet](part-patches.md#results).
