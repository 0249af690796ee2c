# What makes two files one recording

Four bugs had one cause: the sensor kept one record per file, and decided by names and file times whether a file was new. A copy then counted twice, and a new clip under an old name not at all.
Earlier fixes had added cases to that rule, so its design changed.

## The design

A **recording** is the set of records that agree in everything but their file. Scores, outcomes and votes have one row per recording, and `scores.csv` one per file.
The state of 0.4.0 needs no migration, since it already gave a copy its original's arrival and batch.

A changed file is matched in this order:

1. With the same audio and two capture stamps, the stamps decide.
2. With the same audio otherwise, it is a copy if the file time or the modification time is the same.
3. With other audio, it completes the earlier file only under the same name and the same stamp, within 10 minutes. If it has not grown, the last scan must also be that recent.
   A longer file that still has the earlier one's last 4 kB may follow within 12 hours.
4. Files without stamps are copies if they repeat the names and audio of clips that span 12 hours or more, and have themselves all been written within 3.

A stamp is stale if the sensor has seen it under that name beside other audio. An import stamp also has its clip's SHA-256.

## Options

| Option | Result |
|---|---|
| Identify a clip by its audio alone | Rejected: a stuck recorder writes the same samples every night, and each night must count. So a plain `cp` of one clip without a stamp, under a name without a date, is a new clip |
| Delete an import stamp once the sensor has read it | Rejected: the stamp is what dates the clip after a loss of the state, and the sensor may lack write access |
| Bind an import stamp to the size and modification time | Rejected: copying the directory changes the time. The hash costs one read per new file |
| Compare a stamp file's time with its clip's | Rejected: the devices that need stamps have no reliable clock |
| Move an imported clip to its new batch, as 0.4.0 did | Its recorded batch then had no clip, and no release scored it again. The record now names both batches, and counts in the outcomes of the later one |

The first random histories with file operations found one miscount: a stamped copy with a new time, moved without its stamp before any scan. Nothing but its audio links it to the original,
which is the first option's case, so the histories now operate only on scanned files.

## Results

`python -m tests.field.random_histories run_files stamps`, seeds 4,001 to 4,061: no wrong alarm list, clip count or label, and no missed leak. With plain files, seeds 4,001 to 4,120 had three wrong lists, which are also wrong without the file operations.

With 20,000 clips, a scan that finds a new one took 0.73 to 0.80 CPU seconds in the history, against 0.41 to 0.43 in 0.4.0, in two alternating runs on a busy host. With 100 clips, both take under 5 ms.

A clip that is imported after it was reported [counted twice](bugs/repeated-import-counts-twice.md) at first.
