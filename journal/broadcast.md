# Broadcast releases

**Problem.** Each of 7,000 sensors downloaded the same release. Within a duty cycle of 10%, the job took 19 to 21 hours. With broadcasts it takes 4.5 to 4.9;
[docs/reference/broadcast.md](../docs/reference/broadcast.md#measured) has the runs. Sensors gain no radio time: they spend 0.01 to 0.10 s more. The simulation's wall time stayed the same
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

A group key is on every tampered sensor. Hashes of the fragments in the announcement would filter forged ones, but cannot precede the release, and a device that
its neighbors hear can jam a window anyway. So an allowance bounds the cost, and unicast repairs.

## Failures

The fault simulation first passed without one received broadcast: its gateways' datagram limit was above its sensors', so all fell back. Its test now counts receptions.
