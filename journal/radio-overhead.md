# Bytes per round on the sensor link

## Problem

Radio time is the first figure, and a sensor pays the protocol's fixed cost in every round that it attends.
`python -m benchmarks.sensor_link` on the 40-round schedule with 3,642 weights gave 26,881 bytes per sensor over
23.8 rounds: levels 11,203, votes 5,436, IP and UDP 4,907, signatures 3,094, other 2,241.

## The floor

One round, for a sensor index of 2 bytes and a deadline in Unix seconds:

| Part | Bytes | Could shrink to |
|---|---|---|
| IP and UDP, 4 datagrams | 192 | 192 |
| Two Ed25519 signatures | 128 | 128 |
| OSCORE tags | 32 | 32 |
| CoAP headers, OSCORE options, inner codes, payload markers | 39 | 39 |
| Fetch request and reply header | 6 | 4 |
| Update header | 11 | 3 |
| Vote header | 4 | 1 |
| Total | 412 | 399 |

With standard CoAP, OSCORE and two signatures in two exchanges, 13 bytes are left: 1% of a round. Taking them
would make the gateway track each base's deadline, epoch and step, and drop the vote's hash check.

What each choice saves alone, per round, by counting:

| Choice | Bytes |
|---|---|
| The outcome and the sleep time ride on the fetch, with no third exchange | 130 |
| The sensor computes the version's hash | 32 |
| The key set is sent only after a rotation | 161 |
| The ID context is sent only until the first reply | 38 |
| No token, because a reply takes the request's message ID (against 2-byte tokens) | 8 |
| No path: the method selects fetch or vote | 4 |
| A whole reply up to the datagram limit, not only up to a block size (512) | about 140 in most rounds |

## Not built

The figures here are calculated, not measured.

- **The vote's reply carries the next version**, held back until the commit. This saves 135 bytes when the sensor
  attends the next round too. After a miss it needs a fetch anyway, and pays again for headers, signatures and a
  less efficient delta: 0.4 x 275 = 110 bytes and more. No gain at a 40% miss rate.
- **No acknowledgment of the vote** saves 63 bytes, but loses `received` and `saved`, and the retry of a lost vote.
- **Blocks that fill the datagram** were calculated to save 5.7 of 44.6 kB at 222 bytes, and were built later
  ([radio-baselines.md](radio-baselines.md)).
- **Shorter certificates**: see below.

## The certificate

With 20 rounds, a sensor's 12.5 kB are levels 36%, votes 22%, IP and UDP 20%, signatures 13% and the rest 9%. The
levels are within 6% of the best context model ([mask-codec.md](mask-codec.md)), votes are nearly uniform bits, and the
framing is 13 bytes from its floor. Only the signatures have real slack, and every way to take it was rejected:

| Option | Saves per round | Why not |
|---|---|---|
| MuSig2 on the nodes' Ed25519 keys | 64 bytes, 6% | Built on libsodium's group operations. OpenSSL accepts its signatures, signing takes 0.74 ms with no extra round trip, and it passed 300 fault schedules. But our own signature protocol would guard P2 without an audit, and one reused nonce exposes a cloud key. `experiments/radio/joint_signature.py` has the scheme |
| MuSig2 from libsecp256k1 | 64 | coincurve 21 exposes it only in a private module, and it needs a second set of keys |
| Half-aggregated Ed25519 | 32 | Our own curve arithmetic too |
| BLS12-381 | 80 | A second set of keys, and two pairings on a microcontroller. A check takes 1.0 ms here with blst |
| The XOR of two nodes' MACs for each sensor | 120 | 200,000 MACs per node and 16 backhaul bytes per sensor between the deadline and the version; each node needs its own sensor secrets |
| One signature, and a hash-chain value from the second node | 48 | The value does not bind the content, so one node could forge a committed number's mask |
| Certify only released versions | 128 | Sensors would train on versions that one gateway can invent, against P2 |

No round can do without a certificate: each one changes the levels.

## Bursts

At 222 bytes, each block of about 200 paid for a request or an acknowledgment of 70. A request now gets up to four blocks,
and a vote's blocks go out unacknowledged. Bytes per sensor for the 20-round schedule, `python -m benchmarks.sensor_link`:

| Loss | One block per exchange | Bursts | Floor: the lossless bytes / (1 - loss) |
|---|---|---|---|
| 0% | 18,006 | 15,517 | 15,517 |
| 10% | 20,897 | 18,273 | 17,241 |
| 30% | 31,147 | 27,551 | 22,167 |

On the real cluster, with the 32-round schedule of that time and 10% loss, this change alone took a run from 14.3 s to 12.4 s.

- Splitting one ciphertext below OSCORE would save about 12 more bytes per block, but requests for lost fragments would be
  unauthenticated, and one forged fragment would spoil the whole message.
- Without acknowledgments, a vote's second block could join the first block of an older vote that the gateway still held.
  A lagging gateway would then store a mixed vote. Later blocks now carry the round's first byte in If-Match.
- The first measurement showed a loss: 39.1 kB against 30.5 kB. The test radio gave each datagram a random delay, so every
  burst arrived shuffled, and a burst's last datagram ends it. One radio channel keeps order; for links that do not,
  `max_burst_length = 1` turns bursts off.

Everything else is in the schedule: at about 410 bytes per attended round, fewer and larger rounds win.

## Bytes and CPU per exchange

With all headers, but without levels or vote bits, first contact takes 289 bytes, an idle poll 142, a version and vote 417, and a release 423.
The first costs a gateway 83 µs of CPU and a vote 66 µs, without system calls (`python -m benchmarks.sensor_link`, AMD EPYC).

Reports add 0.021 s of radio a day for a nightly recorder with stamps, and 0.030 s with plain files and `--once` (`tests/sensor/test_reports.py`: three clips a night, in the second year).
