# Review of the key design

An independent review of [signed changes](protocol-revision-3.md#signed-changes) before they are built, and of the signal's headers, which are built. It rests on reading the design and today's code. No attack was run.

**Do not build the changes as laid out.** The primitives and the domain separation are sound, but findings 1 to 9 each break a requirement. Most change a section or a stored record, which firmware fixes for ten years.

The requirements:

- After `authority rotate`, an old copy of the authority can create no operator, start or restore no log, and derive no confirmed sensor's key.
- A sensor that slept through two rotations returns, and a backup from before them restores.
- A lying gateway can delay a change, but can neither forge one nor strand a sensor. No vote counts twice in a move.
- An enroller expires, and learns no other sensor's secret.
- Sensors of 0.4.0 and 0.5.0 keep working.

The **thief** has a copy of the authority, and so the root key and the fleet secret. With those it can act as any gateway to a sensor in its radio range, and as any sensor to a gateway.

## Findings that block the build

### 1. Whoever holds record 0 accepts the thief's record 1

The root key alone signs record 1, and a device never goes back. The recovery key thus protects only devices that have stored the true record 1. A sensor with an empty state starts from its bundle again, and so does a node with an empty disk.
After the loss of the cloud's disks, the old root can then sign an incarnation.

- `init` creates the chain with the recovery keys already in it. Every bundle has the latest record as its anchor, and the root key alone is an anchor only in earlier bundles.
- Store the latest record beside the credentials, outside the state that users delete. The C sensor keeps two copies, since its flash can return a record to earlier content.
- Make the latest record part of the revocation list, so that `rotate` succeeds only once 60% of the gateways have it. Incarnations, overrides and `operators recover` verify against the highest record of the answering nodes.
- Put a prefix of the record's hash into the change state. Two records of one number are proof of a theft, which `status` must show.
- Document the limit: a copy that was stolen before `finalize` can compete for record 1.

### 2. The threshold is undecided, and both choices with two keys fail

With 1 of 2, the thief rotates. With 2 of 2, the loss of either key ends all rotation, and a thief can cause that loss by deleting the authority.

Use 2 of 3: the root key and two recovery keys that are stored apart. Verifiers refuse a threshold of 0 or above the key count, repeated keys, and a second signature of one key.

Such a record with four signatures has 391 bytes, but a sensor may limit replies to 256, and then never gets it. Let one signature count for both records if its key is in both. Send one record per reply, and make a sufficient limit a condition of capability 0x20.

### 3. The thief can exhaust the counters, and its key set outlives the rotation

Before the rotation, it signs a key set of generation 2³² − 1 with keys of its own. With those it certifies a release, a version and a gateway change of that number. The sensor keeps that key set after a new record, and refuses all true ones for good.
TUF calls this a fast-forward attack, and recovers by discarding the metadata of replaced keys.

- A record with a new signing key discards the held key set, in the same write. Order key sets and secret changes by (record number, generation), and sign both numbers.
- The first key set under a record resets the held numbers of versions, releases, labels, shared clips and gateway changes. It signs a floor for them, the log's index, since a reset to 0 would let a gateway replay a withdrawn release. The deployed release must then be certified again above the floor.

### 4. Deleting the old secret strands a sensor, and keeping it lets the thief in

The sensor deletes it once both gateways have answered under the new one. One dead or lying gateway prevents that for good. The thief then forges the unprotected 4.00, and a confirmed sensor falls back to a secret that the thief knows.
Conversely, a thief that acts first signs its own secret change, answers as both gateways, and leaves the sensor with a secret that the cluster lacks.

Never delete the bundle's secret, and use it only for a **recovery session**. That session delivers root records, key sets, secret changes and gateway changes, which are all signed. It carries no vote, its sleep and signal settings are ignored, and it counts as a failed wake.
Gateways keep that pair key for such sessions alone. This also returns a sensor that has missed any number of rotations.

The sensor switches for good once the cloud has acknowledged the new secret, by a clock proof (request section 8) under the new report key. No gateway can forge that.

### 5. The first own key wins, and others can be first

Both MACs derive from the sensor's secret, so the thief and the sensor's enroller can register their own key. They then receive the new secret, and the true sensor cannot decrypt it.
Anyone with a report key, as from a stolen cloud disk, can register a key whose second MAC is invalid, which blocks the true one. Nobody notices either case, because gateways stop asking.

- Put a prefix of the own key's hash into the change state, and ask again whenever the cloud's differs.
- The cloud keeps a few candidates until the authority has checked their second MACs. With two valid keys, the authority seals nothing and lists the sensor for a visit.
- The authority keeps the verified keys, 32 MB per million, and accepts no registration under a secret that it has retired as stolen.
- The sensor stores its key before it sends it, beside its root record. A new bundle resets the registration.
- Skip and list a key that HPKE refuses. `cryptography` raises `ValueError` for a point of low order, so one tampered sensor could otherwise stop the whole command.

A stolen sensor reveals its own key too. `sensors rotate` by radio therefore helps only against a leaked bundle, and the manual must say so.

### 6. Earlier sensors still need the old root key and the old fleet secret

They verify key sets only with their bundle's key, and never get a new secret. After a rotation, the next `nodes replace` of a cloud node would cut them off from releases, and that of a gateway would leave it without their pair keys.

The authority keeps record 0's key and every fleet secret that a sensor still uses. It signs each key set under record 0 too, and gateways send that form to sensors without capability 0x20.
The thief keeps its power over those sensors. `authority rotate` and `status` must count them.

### 7. A restore undoes the rotation

A backup from before it has only the old pair keys and report keys. The fleet can no longer use them, and the thief can.

A restore adopts the chain as in finding 1, and refuses an authority that is behind it. The authority then seals the current keys again, from its own record of each sensor's generation and own key.
Generations and the numbers of gateway changes must never repeat after a restore: use the log's index for the latter, which each incarnation raises.

Gateways also hold 16 days of reports under the old report key. Dropping that key loses acknowledged reports, and keeping it admits forged ones. Accept those that have a cloud node's proof of an arrival before the switch, and let the sensor send the others again under the new key.

### 8. A lying new gateway can strand a sensor

One reply of either new gateway confirms a move. Any reply within each longest sleep then suppresses the fallback. If the honest new gateway is out of range, the liar holds the sensor and drops its reports.
The fallback fails anyway once the cloud has moved the district, because the old gateways lose the sensor's keys.

- A change is confirmed only once a clock proof has arrived through each new gateway. The same proof, and not a mere reply, postpones the fallback.
- The fallback is the last list that was confirmed, also if a second change overtakes the first. Its gateways keep the pair keys for recovery sessions and reports.
- Before the move commits, the new gateways serve the sensor without invitations. Afterwards the old ones do. One version switches the roster, so only one pair of gateways can accept a round's vote.
- A lying old gateway can withhold the change, so the sensor's cross-check of its other gateway must carry the change state.
- The cloud takes the highest state that it has seen, since a gateway can replay an earlier one. To cancel a change, issue the old list under a higher number.
- All four gateways share one radio budget. The command refuses addresses that do not fit the smallest reply limit.

### 9. The enroller and the nodes' keys have no design

Today an enrollment needs the fleet secret and each gateway's wrapping key. That key decrypts all of the gateway's pair keys in any backup, so an enroller must not get it.

- Give each enroller a seed that derives from the fleet secret and its number. The log records each sensor's enroller.
- It seals pair keys and report keys to the nodes' public keys with HPKE. Its role may only append new sensors, up to a quota, since it could otherwise enroll more than the tenth of liars that P5 allows. The log's time decides its expiry.
- It knows its sensors' secrets and writes their anchors, so it is trusted for those. Change their secrets once their own keys are verified, and document that limit.
- The authority generates the nodes' private keys, and `init` writes them beside it, so a stolen copy may include them. In a rotation each node generates a new key itself, and the new wrapping keys are sealed only to that. A node key that both the thief and the node present needs `nodes replace`.
- While nodes trust both roots for TLS, the old one authenticates only keys that the log lists. `Identity.is_enrolled_after` and the keys of `init`, which the log lists without their public keys, must need the new one.
- `rotate` revokes all enrollers, and every operator that the caller does not name. The thief may have created some.

**Key stream reuse.** `apply_key_stream` is AES-CTR with the key's ID as its counter. A new secret under the same wrapping key and ID would reveal the XOR of the two pair keys, and the thief knows the old one.
Each fleet secret needs its own wrapping keys, and each new secret a new key generation. The report wrapping key needs a generation too.

## Cost

| Requirement | Estimate |
|---|---|
| 10 minutes for a million sensors | One HPKE encryption and one signature took 122 µs of CPU time (5,000 in a loop, `cryptography`), or 2 minutes per million. HPKE is randomized, so store the results: a repeated command must have the same content |
| 1 s of radio per sensor | A record, a key set and a secret change are about 700 bytes, or 0.28 s at 20 kbit/s, before headers and new sessions. At 4,800 bit/s they take 1.2 s |
| P10 and P13 | For 25,000 sensors at a duty cycle of 10%, those bytes take 19 hours. Broadcast the record and the key set, and send secret changes only in spare airtime |

## The signal's headers

No forgery was found. The signature covers the cluster, the gateway, the occasion and each frame's hash, and a release still needs the cloud's certificate. Each finding costs only time.

| Finding | Change |
|---|---|
| A standby sets the flag that admits its own pages. A lying one can give all listed sensors the same second, without jitter, and a failed paged wake repeats each period. They then collide at the honest primary | Obey a standby's page only after the primary has failed, or spread that wake at random and keep the backoff. Test it with a large district |
| The signal frame is not signed, and the held release's news ID is predictable. One forged frame ends a check and cancels a signed due time, which is far cheaper than jamming | Cancel a due time only after a verified header. The fault model's case of a jammer should name this |
| A sensor without a clock accepts any recorded header. So does one whose gateway's clock has returned to an earlier time | The first is documented, and both end within the longest sleep. A replayed release must be newer than the held one |
| A replaced gateway's signal key stays valid until the sensor's next fetch there | Discard the stored settings when a gateway's generation rises, or a change removes it |

The key's hash of 80 bits suffices for what a forger gains. A frame hash of 48 bits is safe only because its nonce is drawn for each occasion; keep that if headers are ever cached.

No OSCORE nonce repeats under the changes: both ends contribute randomness to each context, and two secrets give two keys.

## Tests that the build needs

Each finding above is a test, against the Python and the C sensor. Cut the power between any two writes of a change. Run the thief before, during and after a rotation, and again after the loss of a sensor's state and of all cloud disks.
