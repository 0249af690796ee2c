# Faults at the gateway that the first checks missed

| Fault | Cause | Why it was missed | Fix |
|---|---|---|---|
| Both gateways answered `saved` for different votes of one sensor | An inventory listed sensors, not payloads | The checkers asked whether a saved vote was on two disks, by sensor | Inventories carry a checksum per vote |
| A revoked gateway's later votes counted | Its partner, cut off or restarting, still accepted its copies | Revocation was tested with a connected partner | Revoking or replacing a gateway's key ends the open round |
| A gateway served on behind a deposed leader | It took an open session for a live leader | Serving an old committed version breaks no safety invariant, and liveness was checked after healing | The node tells its gateways when it loses the leadership |
| A clock step made a district sleep through a schedule | The deadline was on the wall clock, capped only by its first announced length | Clock steps were never combined with the long first round of a new schedule | The monotonic clock |
| A revoked sensor's saved vote got no outcome | Both gateways had lost it, and only the sensor could declare it | It needs two disk losses and a revocation in one round | The gateway logs the declaration, then refuses the sensor |
| A gateway accepted another cluster's state | Nothing compared them | Every simulated disk came from the same cluster | The cluster's ID and the stored key set are checked at start |

## Options

**Checksums.** The backlog's announcements used CRC-32, which a tampered sensor can make collide. A 16-byte hash would more than double
them on a slow backhaul. They are now 4 bytes of BLAKE2b under a salt that sensors never see. I did not make one payload win a
conflict: that needs the partners' link, and the fault appears when it is down.

**Revoked gateways.** A partner could drop the copies from a gateway once it learns of the revocation, but it cannot tell which came
before it, and a routine replacement would then lose saved votes from a round that goes on. Confirming each copy with the cloud would
add a round trip to every vote. Ending the round costs one round's votes, and also discards what a stolen gateway forged earlier.

**Deposed leaders.** Refusing sensors once a deadline is overdue would need no message, but a paused or finished cluster is always
overdue, and that is when a rollback must get through.

**Revoked sensors.** The revocation's entry could list each sensor's vote as lost, but most of those votes never existed.

**Damage.** A running gateway has every row in memory, except old levels that only shorten deltas, so the scrubber needs no peer. At
start, a damaged row is deleted, and the existing catch-up fetches it. A damaged pending outcome is the one row that no peer
may have; the gateway then reports all of its recent outcomes again.
