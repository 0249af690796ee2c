# The sensor protocol's revision for signals, models and keys

Sensors live ten years, and their firmware is replaced by a site visit. The wake-up signal, larger votes, band levels, a second model, moves and key rotation all need the radio link, so
they are laid out together. The notation is that of [the protocol](../docs/reference/protocol.md), which gets each part when it is built. Sizes are calculated from the layouts. A tick is 1/128 s.

The format stays 2 (`/v2`). Sensors of 0.4.0 and 0.5.0 send none of the new request sections, and a gateway sends a new reply section only to a sensor that has asked for it. New broadcast frames have
CoAP codes that those sensors discard. This replaces the reserved layouts of [the previous revision](protocol-revision.md), which no program ever sent.

## Rules for later revisions

1. Receivers skip unknown sections of requests, replies and headers, unknown report extensions, frames with an unknown code, and unknown capability bits.
2. A section of this revision that does not end in a list may grow at its end. Receivers ignore the further bytes.
3. Whatever a receiver must understand, it first offers by a capability bit or a request section. There are no critical sections.
4. Signed bytes start with a string that names their kind and format, and the cluster ID. They include the bytes that a receiver skips.

## Numbers

| Request kind | Content | Sent |
|---|---|---|
| 5 capabilities | varint | with the specification, once per session, unless it is 0 |
| 6 signal | the first 2 bytes of the SHA-256 of the held signal settings, or empty | in every fetch of a sensor that listens |
| 9 models | see [models](#models) | once per session, and when it changes |
| 10 change state | see [changes](#signed-changes) | once per session, and when it changes |
| 11 own key | see [changes](#signed-changes) | in the fetch after reply section 22 |

| Reply kind | Content | Sent if |
|---|---|---|
| 4 signal clock | see [the signal](#wake-up-signal) | the request has section 6 |
| 5 signal settings | likewise | the held ones differ |
| 6 capabilities | varint | the request has section 5, unless it is 0 |
| 16 model | ID prefix (4) | the reply's version, release, teacher or shared clips are not of the first model |
| 17 model settings | see [models](#models) | the sensor can download a model, and lacks that one |
| 18 root records | see [changes](#signed-changes) | the held one is older |
| 20 gateway change | likewise | the held one is older |
| 21 secret change | likewise | the held one is older |
| 22 key request | empty | the cloud lacks the sensor's own key |
| 23 round broadcast | see [broadcasts](../docs/reference/broadcast.md#format) | the sensor has capability 0x02, and a broadcast replaces its download |

Reply kinds 4 to 6 had another meaning up to 0.3.0, whose sensors never ask for them. Low kinds save two bytes in every poll.

| Capability bit | Of a sensor | Of a gateway |
|---|---|---|
| 0x01 | sends report extensions | accepts them |
| 0x02 | takes versions from broadcast rounds, and votes in its slot | sends them |
| 0x08 | downloads model settings | |
| 0x10 | follows gateway changes | |
| 0x20 | follows root records and secret changes | |

Capabilities hold for the session, and each is independent of the others. A gateway that sends no section 6 has none. They are under OSCORE, so nobody else can remove them.

## Wake-up signal

Each gateway has its own **signal clock**: a monotonic clock that equals Unix time at the gateway's start, less a phase that follows from its index. **Occasion** n is at n occasion intervals on that
clock. It is a **check** if n modulo the check length equals the check phase. Gateways choose the phase so that the whole fleet checks within one occasion interval, by the cloud's time.

| Section | Content |
|---|---|
| Signal settings | the first 10 bytes of the SHA-256 of the gateway's signal key; varints: occasion interval in seconds, check length in occasions, check phase, signal duration in ticks; optionally the scan length (1) |
| Signal clock | the signal clock at the reply's next fetch, in ticks (5). Count the sleep from the start of the datagram with the reply's header |

The **signal key** is an Ed25519 key that the gateway derives from its node key. A sensor learns its hash under OSCORE, and each header carries the key, so no bundle needs it. A reply that is a download
has neither section, so that it stays the same at both gateways.

A gateway without news is silent. With news, it sends these non-confirmable frames without a token or options:

| Frame | Code | Payload |
|---|---|---|
| Signal, repeated for the signal duration, centered on the occasion | 0.05 | gateway index (varint); news ID (2); varints: ticks from this frame's start to the header's start, ticks that all copies of the header take |
| Header part; the whole header is sent three times | 0.06 | gateway index (varint); `16 * part index + part count - 1` (1); up to 1,024 bytes in all parts |
| Page | 0.07 | varints: page index; then for each entry, the gap since the previous entry's rank (the first: its rank), and the seconds from the occasion to its wake |
| Fragment | 0.03 | as in [a window](../docs/reference/broadcast.md#format) |

    header = signal key (32) || occasion (varint) || nonce (4) || news ID (2) || sections || signature (64)
    signed = "maskvote header 1" || cluster ID || gateway index (4) || the header before its signature
    frame hash = SHA-256(nonce || the frame's payload), first 6 bytes

A **run** is `start (varint) || duration (varint) || a frame hash per frame`, with 1 to 64 frames. Its frames start evenly spaced from `start` ticks after the header's start, and take `duration` ticks together.

| Header kind | Content |
|---|---|
| 1 release | object ID (4); varints: release number, object size, fragment size; a run of its fragments. The object is coded against version 0 |
| 2 release due | the occasion from which a release is expected, less this one (varint) |
| 3 pages | a byte whose bit 0 says that they include the districts of which this gateway is the standby; a run of all pages |
| 4 release delta | the base release's number (varint), and then as kind 1 |
| 5 other model's release | the model's ID prefix (4), and then as kind 1 |
| 6 access | the seconds over which restarted sensors spread their fetches (varint). A sensor that has stored its signal settings, but lost its clock, takes the time from this header |

Kinds 4 and 5 are assigned for later steps. The first layout also had header kinds for a round's version, its invited sensors, slots and receipts. [Broadcast rounds](broadcast-rounds.md) need none of them: reply section 23 announces the
fragments and the sensor's slot under OSCORE.

Sensor s is on page `s mod page count`, with the rank `s div page count`. A **page entry** only advances the next wake, which is an ordinary fetch.

[The reference](../docs/reference/wake-signal.md) has the sensor's rules.

### Options

| Option | Result |
|---|---|
| One grid for all gateways, within 20 ms | Rejected. Gateways have no common clock that exact, a lying one could spoil its partner's timing, and neighbors on one frequency would collide at every occasion |
| Gateways' public keys in the bundles | Rejected. Deployed sensors have old bundles, and a replaced gateway has a new key |
| The whole key in a reply | It adds 22 bytes to each first contact, which limits the first schedule. In the header it costs a sensor 13 ms per news |
| The cohort's key in the header, from which a sensor computes its invitation | Rejected. The order is secret from sensors, and the cohort's rules would be frozen in firmware |
| **Pages of sensors and wake times** | Chosen. They also serve stages, labels and changes. They cost about 3.3 bytes per invited sensor, of which a sensor hears one frame |
| A header that corrects the sensor's clock | Rejected for sensors with a clock: a delayed replay would move it |
| Hashes of 4 bytes, or without a nonce | Rejected. The same fragments recur for hours, so an attacker could search for a second preimage |
| One news ID for both gateways | Rejected. A lying gateway could then mark news as known |

## Larger votes

A vote of 2,221 bytes and a version of 5,500 need no new field: byte ranges have offsets of 20 bits, and all sizes follow from the model's settings. A sensor of 0.5.0 refuses such a model by its specification.

## Report extensions

A batch never has a clip count of 0, so a varint below 16 in its place starts an **extension**: `kind (varint below 16) || size (varint) || content`. It belongs to the preceding batch, or to the report before the first batch.
The MAC covers it, and gateways forward it unchanged. Gateways of 0.5.0 would discard the whole report, so a sensor adds extensions only for a gateway whose last capabilities had bit 0x01.
Extensions are no part of a batch's identity: a copy without them is no conflict.

| Kind | Content |
|---|---|
| 1 band levels | one byte per group of bands, 8 by default: the median over the batch's clips of the steady view's mean power, in steps of 0.5 dB from -127 dB of full scale; 0 if unknown |
| 2 model | of the report: the ID prefix (4) of the model whose release has scored it, unless that is the first |

Levels cost 10 bytes per batch and gateway, or 0.24 s a month. A request section of their own would have needed a second MAC of 8 bytes. Dates need no new field.

## Models

A **model ID** is the 32 bytes of `compute_model_id`. A cluster's first model signs as before, without it. Any other has the format digit 2 in the signed string, and its ID after the cluster ID.
The ID is not sent: a sensor verifies with the ID of the settings that it decodes with. Version and release numbers come from one counter for all models.

| Section | Content |
|---|---|
| Request 9, models | varint: `4 * the index of the held version's model + the index of the held release's`; then up to 4 ID prefixes (4 each) of the models that it can run now. Without it, a sensor runs only the first model |
| Reply 16, model | the prefix of one of those, or of the one in section 17. All certified sections of one reply are of one model |
| Reply 17, model settings | the size (varint) and bytes that the ID hashes; the size (varint) and MessagePack of the other training settings; version 0 as a version section |

Version 0's certificate covers the ID, and so authenticates the settings. For the other training settings, `"maskvote settings 1" || cluster ID || ID || SHA-256(their bytes)` has a certificate at the section's start.
A C sensor has one compiled model, and never sets capability 0x08.

## Signed changes

**Do not build this section as it stands.** [An independent review](key-design-review.md) found nine blocking faults in it. Only its section numbers are final.

| Section | Content |
|---|---|
| Request 10, change state | varints: held root record, gateway change, secret generation; flags (bit 0: the gateway change is confirmed); MAC (8) under the current report key over `"maskvote state 1"` and those bytes |
| Reply 18, root records | up to 2 consecutive records after the held one, each with its size (varint) first |
| Reply 20, gateway change | certificate; number (varint); for each of 1 or 2 gateways: index, generation (varints), address size (1) and ASCII `host:port` |
| Reply 21, secret change | generation (varint); HPKE encapsulated key (32) and ciphertext of the new secret (48); the root's signature (64) |
| Request 11, own key | X25519 public key (32); MAC (8) under the report key; MAC (16) under the registration key. Both cover `"maskvote own key 1"` and the public key |

    record    = number (varint) || signing key (32) || threshold (1) || key count (1) || 1 to 4 rotation keys (32 each) || signatures
    signature = 16 * is of the previous record + key index (1) || Ed25519 (64) of "maskvote root 1" || cluster ID || the record before its signatures
    gateways  = "maskvote gateways 1" || cluster ID || sensor index (4) || the section after its certificate
    secret    = "maskvote secret 1" || cluster ID || sensor index (4) || own key (32) || the section before its signature
    registration key = HKDF-Expand-SHA-256(sensor's secret, "maskvote registration 1" || 8 zero bytes), 16 bytes

**Root records** form a chain, as in TUF. Record 0 is the bundle's root key, as the signing key and the only rotation key. Record N + 1 needs the threshold of record N's rotation keys, and of its own. A sensor stores each
record without its signatures before it verifies the next. From then on, only the newest signing key endorses key sets and secret changes. Record 1 adds the recovery key, so a copy of the authority that is stolen later cannot rotate alone.
A sensor applies records first, then a key set, then the other sections.

**A gateway change** is certified by two cloud nodes, like a version, and its number only rises. The sensor stores it beside the old list, and tries the new gateways first. It is confirmed by a verified reply of one of them.
The old list stays as the last resort for whenever no new gateway has answered for a longest sleep, so a gateway that answers once and then falls silent strands nobody. The cloud moves the sensor's district only after the
MAC of a confirmed state, so a gateway cannot forge that.

**The own key** is drawn at random, and never derived from the secret. The cloud keeps the first one with a valid MAC. The authority checks the second MAC, whose key the cloud lacks, so the cloud cannot substitute its own.
Gateways ask until the cloud has it, which needs no receipt that one could forge. **A secret change** uses HPKE's base mode (RFC 9180) with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM. Its `info` is
`"maskvote secret 1" || cluster ID || sensor index (4) || generation (4)`. The sensor keeps both secrets, tries the new one first, and deletes the old one once both of its gateways have answered under the new one.
Gateways try both pair keys for a session's first request, until the cloud has a change state under the new report key. Each stored record has at most 252 bytes.

Bit 6 of a certificate's flags is reserved for a log generation (varint) after the flags, should a restore ever have to lower the version numbers.
