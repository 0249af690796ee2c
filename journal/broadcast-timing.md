# Where a broadcast's time goes

**Problem.** With 1,000,000 sensors, a sensor listened for 0.975 s to a mask whose 1,404 bytes take 0.56 s. 99% held it 0.96 h after the last deadline, where six broadcasts would take 0.02 h.

## Listening

The frame sizes and the total are measured, and the parts are calculated from them: 255-byte frames, 10% loss, 20 kbit/s.

| Part | Seconds |
|---|---|
| The mask | 0.562 |
| Two signatures, the novelty and the section's fields: 189 bytes | 0.076 |
| Padding: 3 bytes | 0.001 |
| 7 IP and UDP headers of 48 bytes | 0.134 |
| 7 frame headers of 11 bytes | 0.031 |
| Lost fragments | 0.089 |
| One and a half beacons, with losses and the radio's start | 0.047 |
| The margin before the first fragment, and the second start | 0.008 |
| Silent windows, second windows and collisions | 0.027 |
| **Total** | **0.975** |

The first guess was wrong: the 2.06 "windows" per sensor are starts of the receiver, one for the beacon and one for the fragments. No sensor listened to a window before the release.
Only the last row is waste, so listening was within 3% of what this object allows. Only a smaller object helps, such as [a delta](release-deltas.md).

| Option | Why it lost (calculated) |
|---|---|
| Frame headers of 7 bytes | 0.012 s, and sensors of 0.4.0 would need their own windows |
| No beacon, and fragments that span the drift | Half a fragment, 0.057 s, replaces 0.055 s |
| One aggregated signature of 96 bytes | 0.02 s, for a second verifier in the C sensor's flash |

## Hours

The limit of 0.02 h ignores that a simulated sensor sleeps through 40% of the periods. Of all sensors, 0.9% sleep through five in a row, so no protocol reaches 99% before the fifth period.
One window per period reaches it at the end of that period, but only if less than 0.1% fail for other reasons. About 0.5% did, which cost most of a sixth period:

- A fade of the mean length, 0.1 s, often outlasted the beacon timeout of 0.17 s. That hit 4% of the sensors, and a burst among the fragments another 0.5%.
- A sensor whose poll came early in the rollout had fewer windows, and then had to be awake for both the poll and a window.
- Districts kept unicast if their downloads took up to six intervals, although those sensors also miss their wakes.

### Measured

`maskvote load-test` with 6 rounds, cohorts of 60, a miss rate of 0.39 (0.9% miss five periods, as in a fleet with 10% attackers who never sleep), and masks of about 1,500 bytes.
The release took no simulated time to compute. Each cell has seeds 4001, 4002 and 4003.

| Fleet | Seconds to 99%, before | After | Listening per receiver, before | After |
|---|---|---|---|---|
| 24,000 in 10 districts, 255-byte frames, 10% loss, periods of 250 s | 1,434; 1,397; 1,375 | 1,243; 1,243; 1,243 | 1.067; 1.013; 1.046 | 1.053; 1.004; 1.038 |
| 20,000 in 40 districts of 1 to 7,000, 1,024-byte frames, 2% loss, periods of 100 s | 610; 680; 727 | 599; 665; 716 | 0.809; 0.795; 0.793 | 0.807; 0.792; 0.791 |

1,243 s is the fifth window of the gateway with the latest phase. Each change alone, in the first fleet with seed 4001:

| Change | Lack it after five windows | Seconds to 99% | Cost |
|---|---|---|---|
| None | 1.37% | 1,434 | |
| Wait three times as long for a beacon, unless the previous window was silent | 1.14% | 1,338 | 0.35 s of listening once, if the gateway is down. Extending every timeout would cost 1.4 s |
| Spare fragments for 0.3 s, in place of one | 1.29% | 1,397 | 0.23 s of the gateway's airtime per window |
| Delay the polls of the first six intervals | 1.23% | 1,375 | Those sensors confirm the release, or get a staged one, six intervals later. The gateways send 123 windows, not 151 |
| All | 0.87% | 1,243 | |

Broadcasting once the downloads exceed one interval, not six, gained nothing alone in the second fleet (610 s, seed 4001), whose last sensors are at gateways with under 128 sensors.
It stays because a smaller release would otherwise return districts of up to about 100 sensors to unicast.

With masks of 480 bytes, periods of 150 s and 34 s for the computation, the first fleet listens for 0.45 s and reaches 99% after 739 s. If one of its gateways is killed in the rollout,
that takes 3.7 h, since 4% of the sensors learn of it only at their next poll.

### What remains

| Option | Gain | Why it lost |
|---|---|---|
| Broadcast from 32 sensors per gateway, not 128 | Measured in the second fleet: 599; 614; 614 s | Up to 100 s of a job of hours. Every sensor of a small fleet would pay for a beacon and a confirming poll, 0.1 s |
| All gateways' windows in the first quarter of a period | Calculated: 0.7 periods | Neighbors' windows would overlap four times as often, and then in every interval. The simulator has no such interference, so it would show only the gain |
| Two windows per period | Calculated: half a period | An announcement has at most 10 windows, so 1% of the sensors would wait hours for their poll |
| A beacon that tells idle sensors of a release | Calculated: a rollback or a second schedule would not wait for the poll interval, up to 11 h | Hourly, it takes 1.1 s a day, four times the idle polls |

## Broadcasting each round's version

Not built; calculated for 1,000,000 sensors and 60 rounds of 140 s. The busiest gateway has about 7 s of airtime per round for its voters. A window would take 4 s, half of it
for beacons that span hours of drift, and 5 s with the teacher. The period could fall to between 90 and 115 s, which saves 0.4 to 0.8 h.

A voter would listen for 1.1 s to the coding against version 0, and still have to fetch its invitation. The mean gateway, with 2 voters, would transmit more than today.
Above all, a forged fragment would send all voters back to downloads, for which the shorter period has no airtime. A release can wait for its keyed checks, but a round cannot.
