# Flash and RAM for the C sensor's next features

## Problem

The C sensor of 0.5.0 had 0.8 kB of its 224 kB of flash left. This release adds the wake-up signal, broadcast rounds, votes on all six layers, a joint pass over both views, band levels,
model IDs, signed changes and key rotation. The limits are now 240 kB of flash and 104 kB of RAM. We aimed at 40 kB of free flash before those features, and reached 30.

All sizes are those of `maskvote_cortex_m4` for the default network at 8 kHz, built by GCC 12.2 with `-Os` and link-time optimization. Instructions are counted by QEMU.

## Where 0.5.0's memory went

| Flash | kB |
|---|---|
| File system: 8 blocks of clips, 6 of metadata, 7 of other records, and 2 free ones for replacing a record | 94.2 |
| Tables: whitening 16.7, version 0 5.7, features and descriptors 6.8, weight signs 1.9, cryptography 3.1 | 35.1 |
| Protocol, budget, reports and records | about 42 |
| Features, network, decoder and votes | about 12 |
| littlefs | 11.2 |
| Monocypher, Mbed TLS, and their inlined parts | about 14 |
| C library | 4.6 |
| Image | 3.8 |

Inlining moves code between these rows by about 2 kB. The published image of 9.4 kB was a fault of the test: its version 0 differed from the compiled one, so both were counted. No cluster has both.

Of 67.9 kB of static RAM, 61 are the union of the workspaces, and the vote's is the largest: 15.1 of levels, 18.6 of gradient, and 24 of activations and errors.

## Flash options

| Option | Flash, bytes | Other cost | Decision |
|---|---|---|---|
| A Rice code for the whitening, with one parameter per row | -4,300 | 1.9 million instructions per vote. A matrix is decoded into the dead activations | **Chosen.** The integers are the same, at 11.7 bits each |
| Descriptors from one period of a cosine, not from a matrix | -1,500 | 3,000 instructions per clip | **Chosen** |
| AES tables computed at the start | -1,130 | 1,330 bytes of RAM | **Chosen** |
| The logistic function and `expm1` from `expf` | -900 | Votes differ by rounding | **Chosen** |
| Mbed TLS's own API in place of PSA Crypto | -2,980 | HMAC by hand, since the library's allocates. Boards lose their vendors' drivers | Reserve. The trial's estimate was 5,500 |
| 32 compiler flags, one at a time | -192 at best | | None adopted. `-Oz` changes nothing on this target |
| Weight signs from SplitMix64 in each pass | -1,885 | 15,074 words per pass, about a third more instructions per vote (estimated) | Reserve |
| Patch indexes and position codes by formula | -1,200 (estimated) | The layout would be written twice | Reserve |
| Whitening fitted on the device | -3,000 (estimated) | 16 kB of RAM, and a Jacobi iteration per vote | Rejected |
| One block for a binary release; the vote in the version's last block | -8,192 (calculated) | `maskvote_get_min_block_count` changes. A port that passes its result as the block count, as ours do, would then refuse its own flash | Reserve, for new models only |
| A log of our own in place of littlefs | -25,000 (estimated) | It must still read littlefs, and replaces a well-tested library | Rejected |

## A vote on all layers

| Option | RAM, kB | Million instructions for the wake of a review vote on 32 clips |
|---|---|---|
| Three layers and a teacher, as before | 74.2 | 315 |
| All layers in one pass | 117 (calculated) | not built |
| **Two passes: layers 0 and 1, then 2 to 5** | 87.6 | 301 |
| Three passes, as the learning study assumed | 81.8 (calculated) | not built |

Each layer is whitened and normalized by itself, and the batch follows from public random words, so a pass repeats the batch and keeps only its layers. The second pass stops its backward pass at layer 2.
The wake is shorter than before, because a site's clips are scored by one model and not three. The exporter chooses the split, and a smaller `MASKVOTE_PASS_VALUE_COUNT` gives more passes without other changes.

A version of all layers takes two blocks, and such a model has no teacher, so the file system keeps its 23 blocks. The stored vote moved from the stack into `maskvote_sensor`: two copies of 1.9 kB would have
exceeded the 8 kB that the porting guide asks for.

## The wake-up signal

The signal, the model IDs and [the seals](bugs/damaged-flash-metadata.md) together took 6.4 kB of flash and 0.3 kB of RAM. Listening after a restart added 1.1 kB. A check that receives a release takes 23 million instructions.

| Interface | Result |
|---|---|
| Return to the board's loop between the steps of a check, as windows do | The header would have to survive a recording, and each step would be as exact as that loop's timer. Not built |
| **One blocking check, with `suspend_receiver` between its steps** | Straight-line code like the reference's generator. A board cannot record during a check, which takes up to about 20 s |

The header's 16 parts each have room for a datagram, since the format does not promise equal sizes. They share their memory with the release's decoder, which runs after them.

## Broadcast rounds

They took 1.1 kB of flash and 0.9 kB of RAM, since the windows already had the fragments' checks. A round is four wakes: the fetch, the listening, the decoding with the vote's computation, and the upload.
A board of 0.5.0 keeps its receiver on until a wake returns, so one wake for the listening and the vote would have kept it on, unmetered, for the 300 million instructions of the vote.

The capability's two bytes pushed the signal's section out of an early fetch, and a new sensor then checked for nothing until its second poll. Only the test under QEMU showed that. The reply limit now gives way.

## What the remaining features need

[The measurements](../docs/reference/firmware.md#measurements) leave 21 kB of flash and 15 kB of RAM. These features need about 10 kB of each, and the reserves above have 14 kB of flash more.

| Feature | Flash, kB | Source |
|---|---|---|
| X25519 | 0.7 | Measured; it shares the field arithmetic of Ed25519 |
| HPKE's cipher: AES-128-GCM; ChaCha20-Poly1305 | 2.7; 2.1 | Measured |
| Signed changes and root records | 3 | Estimated |
| Joint pass | 3 | Estimated: a larger first layer in the whitening, version 0 and the signs. It also needs about 10 kB of RAM |
| Band levels | 0.6 | Estimated |

With blocks of 4 KiB, the two directories have 414 and 186 bytes left before littlefs may split them. So the records of signed changes must be small and named to fall into the first, or take a block.
A C sensor with a later model's image verifies that model's ID, but refuses a flash of the earlier model. Keeping its journal would need the deletion of the models, the vote and the clips at that start.
