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
