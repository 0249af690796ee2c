# A second import ignored a corrected date

**Found by** an independent test of the clients.

**Symptom.** Three loud clips of three nights were imported with the time of their download, so they made one night. After they were renamed with their dates, or given their true modification times, a second `sensor import --alarms` changed nothing. The leak had no alarm. 0.4.0 raised it after the renaming.

**Cause.** The sensor now recognizes a renamed recording, so that it counts once. It then treated every further import of that recording as a repetition.

| Option | Result |
|---|---|
| The latest import always dates the clip | A second download of the same files would move all of them to one night |
| Only a date in the name corrects | Leaves the corrected modification time without effect |
| **A date in the name, or an earlier modification time** | Copying never makes that time earlier. For a later one, the command says that it keeps the first |

**Limit.** Two listed files whose names state different times stay two clips, since a recorder can repeat its audio.

**Test.** `test_a_second_import_corrects_the_dates`, and `test_a_second_download_keeps_the_dates_and_says_so`.
