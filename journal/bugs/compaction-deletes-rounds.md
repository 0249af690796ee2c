# Compaction deleted committed rounds

## Found

An independent test at size and age downloaded version 2, committed 2,200 commands, and could not download it again. No node and no
later backup had the mask.

## Cause

Compaction dropped the whole entry of each version that had no release. The documents said so, but the utility's first promise has
no such exception.

## Fix

The entry that compacts also appends the dropped versions to archive parts, so one commit does both. Parts are already replicated,
verified, repaired and backed up. `download`, `rollback` and `rounds` read them. A batch stores its first levels compressed and the
others as differences. A segment absorbs its successor while it is at most twice as large, up to 8 MiB, so an entry names few parts
and rarely rewrites a large one.

| Option | Why not |
|---|---|
| Keep the entry of every version | 15.6 kB per round fills a backup in 2.6 years of 10-minute rounds, and every commit walks the list of entries |
| Put the archive in a permanent record | Keeps a whole entry per batch, and a lookup needs an index of its own |
| One archive part | Every compaction would send all of it |

## Cost

The 200 rounds of a default network (400 sensors, seed 901) take 831 bytes each in batches of 32, 1,125 in batches of 8, and 3,999
alone, as when other entries outnumber the rounds 31 to 1. A backup's 2 GiB thus hold 49 years of uninterrupted 10-minute rounds, or
10 in that worst case. Every cloud node also keeps the archive in memory. A batch of 32 adds 2 ms to its commit. A round's voters
and diagnostics still go, and versions that 0.2.0 has already dropped survive only in older backups.

## Test

`tests/cloud/test_version_archive.py`. The fault schedules compare every dropped version with the archive, and catch the mutant
`remove_version_archive`.
