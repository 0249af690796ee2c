# Replicating values, not commands

**Problem.** The usual replicated state machine logs commands and has each node apply them. Here the command is a round
of floating-point linear algebra, whose last bits differ between processors, so three nodes could compute three masks.
Snapshots would also need a second transfer path, and every committed mask must stay readable after them.

**Options.** These were reasoned, not measured.

1. Log the tallies and apply them on each node. Smallest entries, but replicas can diverge and each does the work.
2. Log the whole state in each entry. Simple, but the sensor names alone are megabytes and rarely change.
3. Split an entry into a small permanent record and the named parts that it replaces, with all part hashes in the entry.

**Choice.** 3. Followers store bytes. The current parts are the snapshot, so catching up is the missing records plus the
parts whose hashes differ. The records are the archive of masks, bitmaps and the audit trail. The cost is that the score
histories travel whole in every round, although only the voters' rows changed.

**The sensor table is one round behind.** At 200,000 sensors the histories made a 3.2 MB entry, and updating, hashing, sending and
syncing them took about 35 ms after the deadline. A second entry per round could carry them, but costs every gateway another
header and sync. A delta does not help when 60% of the rows change. Instead the entry has the round's scores (1.1 MB) and names
the table as it was before them. That table is known a whole period earlier, and parts are addressed by content, so the leader
stages it then. Staging is only a hint: a follower still accepts an entry only when it holds every part. Readers merge the two parts.

**Outcomes** follow the same idea. The first plan sent gateways the bitmaps of recent rounds, which fails for a sensor
that returns after the retention window. The state instead holds each sensor's last counted round. A sensor asks about
its last acknowledged round before it votes again, so that one number answers it after any absence.

**Votes are never closed at a gateway.** A durable "closed" flag would need a durable "reopened" flag for delayed rounds,
and both could be rolled back with the disk. A gateway accepts votes until it learns the next version, and the few that
arrive after the first pass end as late. The second pass is limited to the first pass's voters; otherwise attackers could
vote between the passes and stay out of the probes.

## Later changes

**Formats.** A part named `formats` numbers every part. A header in each part would describe itself, but every reader, including the
log's own witness set, would have had to strip it. Rewriting rows at start cannot work, because the hash chain covers them and an old genesis file or backup
brings them back. The conversion is a pure function, whose result the next entry stores.

**No table per sensor.** The rule no longer keeps sensor histories, so the 3.2 MB table and its staging are gone. Each sensor's last counted
round went too, since it cost 4 bytes per enrolled sensor in every update. Gateways get the voters of recent rounds, as in the first plan. Its flaw
is covered by the receipt for uncounted votes: the leader looks up any vote that a gateway does not know. A record's bitmap is stored
with zlib's run-length coding, which takes under 4 bytes per voter for 600 of a million sensors, in place of 125 kB.

**Reads** wait for the log's read barrier on any node. Leases would save that round trip, but rest on clocks, and a paused leader breaks them.
