# Rain made one group of a town, and crowded alarms had none

**Found by** a review of the groups' limits.

**Symptom.** Alarms that formed a chain were one group of any width, and `close` refused it. An alarm with over 1,024 neighbors had no group. Past alarms counted as neighbors, so after years that could also happen in an ordinary street.

**Cause.** A group was a connected component, and the search for links had no bound other than giving up.

| Option for a chain | Result |
|---|---|
| Cut a wide component along a grid | One further alarm splits a group that a crew already has |
| Limit the diagonal of a group's bounding box | It refuses round groups from 3.5 radii on |
| **In the order of their starts, alarms join groups while no two members are over five radii apart** | A later alarm can only merge groups. Only wide components need the sequential pass |

| Option for a crowd | Result |
|---|---|
| All pairs | 20,000 alarms on one block have 400 million |
| A smaller radius in crowds | Past alarms would still count, and each new one could cut a link |
| **From the 33rd simultaneous alarm of a cell on, take the group of the earlier one that ends last** | The cell's diagonal is the radius, so that link is a true one. The alarm's other links are ignored |

A position that over 1,024 simultaneous alarms share still links none, since it is a placeholder. `close` no longer needs its check of the width.

**Cost.** CPU seconds of `find_groups` for random positions, in one run on a loaded machine:

| Alarms | Before | After |
|---|---|---|
| 100 | 0.005 | 0.002 |
| 2,000 of 1,000,000 past ones | 1.1 | 1.8 |
| 20,000 in rain | 0.16, one group | 0.48, 467 groups |
| 200,000 in rain | 2.5, a group of 199,991 | 6.3, at most 107 in a group |
| 10,000 within 300 m | 0.23, no group | 0.015, one group |

A storm's load test then showed what each poll of the events pays while one chain spans the fleet. These are CPU seconds for the groups of the 300 latest alarms, among 1,000,000 sensors:

| Open alarms | Searching link by link | Querying the sites per point, and selecting all alarms once a search is long |
|---|---|---|
| 1,000 | 0.14 to 0.15 | 0.007 to 0.009 |
| 30,000 | 1.1 to 1.4 | 0.16 to 0.17 |
| 100,000 | 14 to 18 | 1.7 to 1.8, which a leaner sequential pass had lowered from 2.1 to 2.7 |

Most of the rest is that pass. Keeping its state between polls was not built: a peer's earlier time of an alarm reorders its input, so it needs a rollback.

**Tests.** `tests/dispatch/test_groups.py` has a chain, random rain, crowds against a naive search, and past alarms.
