# A second import ignored a corrected date

**Found by** an independent test of the clients.

**Symptom.** Three loud clips of three nights were imported with the time of their download, so they made one night. After they were renamed with their dates, or given their true modification times, a second `sensor import --alarms` changed nothing. The leak had no alarm. 0.4.0 raised it after the renaming.

**Cause.** The sensor now recognizes a renamed recording, so that it counts once. It then treated every further import of that recording as a repetition.

| Option | Result |
|---|---|
| The latest import always dates the clip | A second download of the same files would move all of them to one night |
| Only a date in the name corrects | Leaves the corrected modification time without effect |
| Any date in the name, or any earlier modification time | The first fix. A test of it moved correctly dated clips with a copy that was named after its export, or dated 1980, and so hid a leak |
| Only an earlier date from 2002 on | The second fix. A copy dated 2020 still moved them |
| **Decide for all files of an import at once: they must spread one download over several earlier nights** | One rule for the command and the sensor, in place of three. In the other cases they warn, and keep the first time |

**Open.** The clips of a single night cannot be told from a copy with a wrong date, and keep their first time (`corrects_a_single_night`).
Two listed files whose names state different times stay two clips, since a recorder can repeat its audio. So do two that differ in both name and modification time (`name_and_time_are_corrected`).
The cloud evaluates no night before the latest that it has evaluated, so that no later rule rewrites the past. Corrected nights are among those (`before_an_evaluated_one`). No fix was tried for the last two.

**Test.** `test_a_second_import_corrects_the_dates`, and `test_a_second_download_keeps_the_dates_and_says_so`.
