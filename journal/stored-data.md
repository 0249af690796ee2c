# Damaged rows, partial outputs and upgrades

## Rows

One flipped bit in a cloud node's SQLite file reached `download`, `rollback` and `backup`. The earlier fault tests lost, aged and
filled disks, but never changed a byte. Each row now has a CRC-32 of its table, key and value. It is a separate column, so the
migration leaves the values as they are.

The guess that this was enough was wrong. One random bit was flipped in each of 6,000 copies of a store with 61 rows:

| Checks | Row reported | File reported | Harmless | Traceback | Rows missing silently |
|---|---|---|---|---|---|
| Row checksums | 3,718 | 262 | 2,008 | 6 | 6 |
| and `PRAGMA quick_check` at start, and undecodable schemas handled | 3,680 | 337 | 1,977 | 0 | 6 |
| and a comparison of the schema's text | 3,679 | 359 | 1,962 | 0 | 0 |

The silent cases were not page headers, as first assumed. A flipped bit in `INTEGER PRIMARY KEY` leaves a valid schema in which
every key reads as NULL, so a table of Paxos promises seems empty. `quick_check` stays, since it finds a lowered cell count.
`tests/runtime/test_damage.py` has a smaller sweep.

## Outputs

A full disk destroyed the previous model file, and Ctrl-C during `init` left a valid archive with a fraction of the sensors. Every
output is now written under `.NAME.partial`, synced and renamed. The name is fixed and locked, not random: a killed `init` would
otherwise leave a root key behind for good, and a sensor that powers off would collect temporary files. A mount point or working
directory cannot be replaced, so its few entries are renamed one by one.

## Upgrades

A table's rows and its format number change in one transaction, so a migration needs no recovery code. `tests/upgrade` starts a cluster
that release 0.1.0 wrote, and kills each process before each of its first commits. Its first run found that stored votes of the old size
made every report invalid, which stalled the open round forever. The fixture's certificates are valid for 1,000 years. Its ports are in its
signed genesis, so runs on one machine take turns.
