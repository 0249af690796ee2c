# The C sensor

## Problem

A wake of the Python sensor needs 106 MB, and the C export had no protocol, so no battery sensor could take part. A trial client of 361 lines cast counted votes
from an emulated Cortex-M4. It already took 195 kB of flash, without a file system, review votes, reports, labels or failover. The limits are 224 kB of flash and 96 kB of RAM.

## Interface

| Option | Result |
|---|---|
| Events in and actions out, like the Python cores | Each step of a wake becomes a stored state, and each port needs an event loop. Not built |
| **Blocking callbacks** | A wake is straight-line code, and a port is eight functions. Tests advance simulated time inside `receive_datagram`. The cost: a board cannot record during a wake on the same thread |

## Libraries

| Need | Option | Flash in the trial | Decision |
|---|---|---|---|
| AES-CCM, SHA-256 | PSA Crypto | 10.9 kB | Chosen: vendors supply it with hardware drivers. Static key slots avoid the heap. Its HKDF allocates, but each expansion here is one HMAC |
| | Mbed TLS's low-level API | 5.4 kB | Ties a port to one library |
| Ed25519 | Monocypher | 9.8 kB, 1.73 million instructions | Chosen |
| | libsodium | 22.1 kB, 1.31 million | Too large |
| CoAP, OSCORE | libcoap | | It allocates. Our subset took 3.2 kB |
| Storage | littlefs | 15.1 kB | Chosen. It checks only its metadata, so each record has a CRC |

Debian 13's source package has Mbed TLS 3.6.6, but a point release replaces it, which breaks a pinned hash, and it needs apt. A Python source distribution never changes, and pip runs everywhere.
That of `pynng` has 3.6.3. We compared the two versions' change log and their AES, CCM, SHA and PSA driver files. Two fixes touch them: a tag length that differs between
calls, and an uncleared union in the one-shot MAC. The sensor uses one tag length, and clears its own multipart operations.
Debian 12 has 2.28, which is unmaintained and allocates its key slots. conda-forge has only binaries for hosts, and Mbed TLS's makers publish no Python package.

## Flash

| Item | Trial | Now | How |
|---|---|---|---|
| Whitening matrices | 33.3 kB | 16.7 kB | 16-bit integers. Each layer of a vote is normalized, so no scale is stored |
| Version 0 | 15.1 kB | 5.7 kB | 3 bits per level. We first assumed that it is a binary mask; it is not |
| A stored version | 15.1 kB | 1.8 kB | Only the voted layers |
| A clip at 8 kHz | 1,792 B | 560 B | Only the features that the network reads, at 16 bits. Scoring it again differs by under 0.02 |
| Trusted clips in the bundle | 359 kB | 3.4 kB | Two substitutes and eight sounds |
| Code, before the wake logic was complete | 115.8 kB | 110.6 kB | Link-time optimization. Its inlining costs stack |
| `sinf`, `cosf` | 4 kB | 0.1 kB | No angle exceeds a right one, so a series needs no reduction |

A file per clip would take a whole 4 KiB block, so clips share pages. A fixed count per page fell from 8 to 4 between 64 and 80 bands, which would have doubled the store; the page count is fixed instead.
The open batch is a small record of its own, since rewriting the journal would erase a second block per clip.

We first reserved two metadata pairs and two blocks for downloads. A test that fills every record in random orders showed that littlefs may split off a third pair, and after 500 erases it
takes another for its superblock. The flash was then full, and the sensor stopped for good. A third pair costs 8 kB, which the limit lacks, so downloads now use only free blocks, and wear
levelling needs two extra ones. Halving each gateway's stored download to fit two of them worked too, but this deleted that code.

The ledger is one record, so that counting time without power is atomic. As 66 words it would erase a block per save; as varints it is about 120 bytes, and stays in the metadata.

## Parity with the Python sensor

| Test design | Result |
|---|---|
| Two networks with one seed | Milliseconds against floats accumulate until a wake crosses a boundary, and the histories part. Not built |
| Compare only outcomes | Misses a wrong flag or share. Used for broadcasts, whose timing is in milliseconds |
| **Lockstep** | The Python sensor gets the C sensor's inputs at the same instants, on a grid of 1/8 s. Random bytes depend on the time, not on the number of draws. Datagrams must be equal byte for byte |

The first C sensor had a simpler budget, which counted only uptime: a board that powers off would have run out of budget for good. The lockstep test found two bugs in Python
(a session that a query had opened never sent the specification; an empty software version crashed), and two in the new C (a report advanced the first wake past its required uptime; every release advanced an urgent report).
Of 400 further histories, 4 differed: C stored its clocks at two other moments, and kept a report across a new session. None broke a promise; C now follows Python.
Of the next 500, 3 differed, because C stored the contacts with the datagram limits; they are now two records. One of the next 400 rounded a planned sleep to another second, which the test now allows; 300 more agreed.

## RAM

Scoring, voting and the radio share one union. The reference's review vote holds 32 clips and a batch of 36, which is 122 kB. The C one builds one clip at a time: public random words have
random access, so each clip takes its draws from their positions. Its temporary clips lie in the network's activations, which are dead between clips. The posterior's weights reach 21^32,
beyond a float; scaling them by 2^-64 avoids both doubles and logarithms.

## Order of writes

No transaction spans two records, so each pair has a safe order:

| First | Then | A cut between them leaves |
|---|---|---|
| The key set and the lowest acceptable numbers | The model | The old model, and the new one is fetched again |
| The counter | Anything with a stamp | Stamps that never go backward |
| The open batch | The clip | A counted clip without features. In the other order, the clip would get a later batch's labels |
| The cursors | Rescored batches | A needless resend |
| The ledger | Its checkpoint | Missed time that is not counted twice |
| The clips' labels | The label cursor | The page is fetched again |

## The demo

An alarm needs three nights. The bridge skips a day between clips before the sensor's first contact, so the first time token dates them in the past. The cluster has only this sensor,
so a round waits for its vote under any load. It first timed out, and we blamed the rollout's slots. The cause was a leader that added the next schedule's wait to the last deadline.

## Scoring speed

The limit of 20 million instructions per second at 8 kHz is missed: 12 clips take 51.2 to 54.9 million, with storage. Nothing below is built. The first two rows are the trial's measurements, of scoring alone.

| Step | Million instructions |
|---|---|
| Today's code at `-Os`; at `-O2` with link-time optimization and fused multiplications | 47.5; 37.9 |
| A radix-4 FFT in natural order, for powers of two, with those two sets of flags | 26.1; 19.6 |
| Floor: CMSIS-DSP's transforms alone | 7.1 |

The FFT takes 70%, and `locate_bin` and the lookups of roots 45%: each access to a bin reverses its bits and divides, and each root takes two cosines with a remainder and a complex product.
The trial's FFT has a table of 5 kB, but only 2.5 kB of flash are free, so the table must be built in RAM, which has 21 kB free. Its 19.6 million leave no room for storing the clip. So a fix
also needs the windows from tables, the bands' overlaps computed once per clip, and `-O2` for only those files. Other rates can keep the odd stage, followed by one permutation.

## Errors of a board

An independent port could not tell which of eight mistakes `MASKVOTE_INVALID_BOARD` meant, so each now has a status. A failure of littlefs while every flash function has returned true has its own too:
it shows a driver that programs other bytes, as when a write wraps around within a page.
