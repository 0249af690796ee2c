# One snapshot for catch-up, backup, restore, repair and compaction

**Problem.** Release 0.1 verified only the last entry, at start. One flipped bit in an older one reached `download`, `rollback` and
`backup` while the status was healthy. A full-size round added 31 kB forever, and a backup encoded the whole log in one step, for
longer than an election timeout.

**Options for compaction.** The audit trail and the releases must stay, so the log cannot simply lose a prefix.

| Option | Why not, or result |
|---|---|
| Each node deletes old entries by itself | A missing row is then either compacted or lost, and no node can tell |
| Hash the record separately, and keep a stub of every entry | Entries of release 0.1 hash the whole record, and stubs also grow forever |
| Copy the permanent records into a part | Every command would rewrite the audit trail |
| A manifest part lists the hashes of the retained entries below the chain | Chosen. It costs about 40 bytes per permanent entry |

The last entry then names everything that a node must hold, so one function yields what is missing: at start, in a catch-up, in a
backup file and after a repair. A restore entry lists the backup's entries in its manifest. That removed the rule by which an entry
could follow any entry inside a gap, and a disk from before a restore now drops the discarded entries.

**Options for damage to the last entry or a part.**

| Option | Why not, or result |
|---|---|
| Stop, and tell the operator to empty the directory (release 0.1) | Needs a person |
| Empty it automatically | Three disks with three different bad rows would lose the log |
| Run from the genesis, keep every intact row, and fetch the rest | Chosen. The protocol already tolerates an old disk, and three damaged disks repair each other |

An entry that is damaged everywhere must not stop a catch-up, a compaction or all future backups, so each skips it and the status
names it. A missing round used to mean that it counted nobody; a vote of a compacted or lost round now gets `unknown`, not `late`.

**Figures.** `python -m benchmarks.log_snapshot`, with records of 31 kB of which 1% are permanent, on a heavily loaded AMD EPYC VM,
one run each. Release 0.1 was timed on its own storage class with the same records, without the file's envelope.

| | Release 0.1 | Now |
|---|---|---|
| Size after 6,000; 20,000 entries | 186; 622 MB | 70; 77 MB |
| Longest pause of the event loop in a backup of 6,000 entries | 470 ms (1,890 ms at 20,000) | 32 ms, of 444 ms in all |
| Start, which now verifies every entry | not measured | 220 ms |
| Storing a commit: median; every 32nd, which compacts | not measured | 1 to 2 ms; 10 to 12 ms |

A thread would not have helped the backup, since msgspec holds the GIL while it copies. The file is streamed in pieces instead.

**Why the earlier checks missed it.** The simulated disk could forget but never lie, and the one test of damage changed the last row,
which was the one that was verified. No test ran long enough for the log's size to matter.
