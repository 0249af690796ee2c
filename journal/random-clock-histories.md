# A differential run for changes to the nights

Most fixes of the nights had made another history worse. `tests/field/random_histories.py` runs seeded histories through the production sensor in the deterministic
cluster: steps of either clock, outages, lost contact, a dead or lying gateway, old clips, ring buffers, releases and upgrades. It checks the list of alarms,
the first alarm's start within 3 hours, and whether a working recorder's status is old enough to be `silent`. Most histories have several faults, and some have no right answer.

Five fixes were measured together: [an outage](bugs/step-in-outage-merges-nights.md), [an upgrade](bugs/step-before-first-clip-after-upgrade.md),
[two for lost contact](bugs/step-without-contact-hides-leak.md) and [a release](bugs/step-before-release-is-silent.md). They were tuned on the seeds 0 to 599 and 1,000 to 2,999.
Results for the seeds 5,000 to 5,999:

| Check | Repaired | Worse | Still wrong |
|---|---|---|---|
| List of alarms | 21 | 1 | 57 |
| That list and the start | 22 | 0 | 179 |
| `silent` | 9 | 0 | 20 |

Seed 5,886 now reports its leak twice. It has an upgrade between two backward steps, all without contact. Among the tuning seeds, 2,508
[does so too](bugs/step-in-outage-repeats-alarm.md), and the starts of 1,541 and 2,185 are off by 19 and 5 hours after two steps. Nothing ran on real processes.
