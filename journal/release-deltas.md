# A later release against the held one

**Problem.** A release is two thirds of a sensor's radio time in a schedule, and listening costs 0.61 ms per byte of it ([where that goes](broadcast-timing.md)).
A broadcast coded each release against version 0. A download used the sensor's held version if the gateway had it, even if that was longer. Neither used the release that the sensor holds.

## Measured

`python -m benchmarks.second_schedule`: districts of 2,500, 1,000, 400 and 100 sensors, `field` signals, labels at 20%, 255-byte frames and 10% loss.

| The second release | Mask against version 0 | Against the first release | Listening per sensor: first release | Second |
|---|---|---|---|---|
| Distilled on its own, before releases were halved (seed 4001) | 921 bytes | 986 | 0.67 s | 0.68 |
| Distilled toward the deployed release (4001; 4002; 4003) | 710; 686; 704 | 364; 377; 419 | 0.54; 0.53; 0.52 | 0.40; 0.40; 0.43 |

The coding alone therefore gains nothing for a new schedule: two distillations differ in 1,903 weights. It pays only together with the distillation's bias toward the deployed mask, which leaves about 500,
and for a mask that is only renumbered, as after a stopped stage. The other 189 bytes of the object are now a third of it.

## The base

| Option | Result |
|---|---|
| **The shortest of version 0, the held version and the held release** | Chosen. The decoder is unchanged: a release is a base with two levels |
| Contexts from both the held release and version 0 | Not built. It needs a second base in the C sensor's RAM, 15 kB |

## Who can decode it

| Option | Result |
|---|---|
| A flag in each request | The flags' first two bytes are full. A third costs 0.4 ms per poll, or 0.07 s a month at 6 polls a day |
| **A flag per session, beside the specification** | Chosen: one byte per session |
| The software version in the device section | It is sent monthly, and a restarted gateway would not know it |

## Windows for a mixed fleet

New sensors, those that missed a release, and those of 0.4.0 need the coding against version 0.

| Option | Result |
|---|---|
| One object per window, against version 0 if anyone needs that | One new sensor takes the gain from all others for 10 windows, and voids the checks that they already have. It remains for intervals under 29 s |
| Two objects per window | Every sensor listens to a longer beacon, and the C listener grows |
| Downloads for everyone without the base | A fleet with half of its sensors on 0.4.0 would miss the 12 h |
| **A second grid of windows, halfway between** | Chosen. The announcement already names the windows' times, so no listener changed. Each grid runs only while it has an audience |

Two grids can take twice the windows' airtime, which the plan does not reserve. A gateway therefore uses the second one only if a rollout's polls leave half of its airtime.

## A wrong base

After a restore from a stale backup, one number can name two masks. The certificate then fails, so no wrong mask is stored, but the sensor must still get the release.

| Option | Result |
|---|---|
| The sensor stores that a delta failed, as for versions | A new field in both sensors, and the session's flag would have to be withdrawn |
| The sensor declares no held release | A sensor with a staged release would then be offered the older deployed one at each poll |
| **The gateway offers each sensor two deltas per base** | Chosen. At 10% loss, about 1% of the downloads lose both, and are whole |

Announcements count no offer. Otherwise that 1% would leave the delta's windows, and the plan reserves downloads for only 0.2%. Failed windows end in a download anyway.

The gateway keeps the bases in memory. Storing them would need a table and its repair, and would gain only for a restart during a rollout.
