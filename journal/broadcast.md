# Broadcast releases

**Problem.** Each of 7,000 sensors downloaded the same release. Within a duty cycle of 10%, the job took 19 to 21 hours. With broadcasts it takes 4.5 to 4.9;
the runs are [below](#measured). Sensors gain no radio time: they spend 0.01 to 0.10 s more. The simulation's wall time stayed the same
(72, 78 and 111 s by unicast; 72, 72 and 104 s with broadcasts; one run each, on three shared cores).

## The library

| Option | Licence | Result |
|---|---|---|
| **PyECLib 1.8 with ISA-L's Cauchy code** | BSD, with its bundled libraries | Chosen. 8 + 248 fragments of 207 bytes: 0.2 ms to encode, 0.2 ms to decode, so no cache is needed. Its 80-byte headers do not depend on the data, and are not sent |
| reedsolo 1.7 | Unlicense or MIT-0 | 72 ms to encode the same code, and 20 s to decode it (extrapolated from 20 of 207 columns). Last stable release in 2023 |
| zfec | GPL or TGPPL | Not permissive |
| raptorq, reed-solomon-leopard | | Not measured: their decoders need far more C than an interpolation |

A Cauchy code is a generalized Reed-Solomon code, so Lagrange interpolation with one weight per row decodes it in place. Blocks of at most 128 fragments let 64-byte frames carry the widest model.

## Timing

Only the chosen design was built. The others' figures are calculated.

| Option | Why it lost |
|---|---|
| The announcement names the object, as first reserved | Sensors get it hours before the release exists |
| Sensors listen early by their drift | 0.7 s at 50 ppm after 4 hours, as much as the release |
| A longer train of fragments covers the drift | A sensor wastes half a fragment, 0.18 s with 1 kB frames, and needs several fragments' time to see that a window is empty |
| **A train of beacons** | Chosen: about 40 ms per window for a sensor, and 1 to 5 s for the gateway. It also carries postponements |
| The first window as a time from now | A repeated reply would change its ETag, and void the blocks already received |
| After a rollback, download until the channel is full, and broadcast for the rest | The queue's slots go to sensors that no longer need them |
| Broadcast in every district | Small ones finish sooner by unicast, against a held version and without a confirming poll |

## Authentication

At first only an allowance bounded the cost of forged frames, and unicast repaired. But one forged fragment per window then forces 25,000 downloads, which take 81 h.

| Option | Result |
|---|---|
| A group key | It is on every tampered sensor |
| Hashes in the first announcement | They cannot precede the release |
| A signature per fragment, or a signed list in each beacon | Calculated: 26% more listening for everyone, or beacons of over 200 bytes, which 64-byte frames cannot carry |
| A keyed tag per transmitted fragment, in the poll after the release | Later windows have new fragments, so they would have to repeat a few rows; twice the bytes |
| **A keyed linear check per data row, in that poll** | Chosen: 22 bytes at 255-byte frames, and nothing for a sensor that the first windows reach. A forgery passes with probability 2⁻¹⁶, and then only fails the certificate |

No check covers a beacon's times, so a sensor stops using beacons once one has misled it. Doing so always would add the guard time, 0.5 s or more, to every rollback.
Doing so after any incomplete window used up the allowance on objects that span several windows.

The plan reserved unicast repairs for 1% of the sensors. None of 28,500 needed one at 10% loss and 40% missed windows, so it now reserves 0.2%, which pays for the checks.

## Failures

The fault simulation first passed without one received broadcast: its gateways' datagram limit was above its sensors', so all fell back. Its test now counts receptions.

## Measured

`maskvote load-test scenarios/load/broadcast.toml --seed 3011`, with `radio.loss_rate` and `radio.broadcast` varied: districts of 7,000, 500 and 500 sensors,
255-byte frames, a duty cycle of 10% and a mask of about 900 bytes. Each cell is unicast / broadcast, from one run, and includes first contact and training.

| Loss | Hours until 99% hold the release | Mean radio seconds per sensor | Of those, in the rollout |
|---|---|---|---|
| 2% | 19.0 / 4.5 | 1.05 / 1.15 | 0.74 / 0.76 |
| 10% | 21.0 / 4.5 | 1.26 / 1.34 | 0.87 / 0.87 |
| 30% | 20.3 / 4.9 | 2.27 / 2.28 | 1.53 / 1.29 |

## Windows in each situation

| Situation | Result |
|---|---|
| A schedule ends | Each sensor's last fetch announces up to 10 windows after the expected end. Its next poll tells the cloud that it holds the release |
| The release is late | Beacons postpone the windows, by growing steps, up to 16 times |
| It is withheld, or awaits approval | A beacon without content ends the wait |
| A poll lacks the release: a rollback, an approval, a failover | From the third such sensor in an interval, windows *replace the download*, if they leave time for one within the longest sleep. If they fail, the sensor downloads within an interval |
| A download is deferred | The reply announces windows too |
| The gateway restarts | It keeps its windows, if its wall clock is right |
| It has lost the cloud, and its partner may be ahead | It sends no fragments, since the release may be withdrawn |
| `maskvote sensor --once` | It asks to be started 30 s before a window, and keeps running if one is within a minute, or if it holds fragments |
