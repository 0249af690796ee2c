# The least flash with 2 KiB blocks did not hold all records

**Found by** an independent test of the fix for [a worn superblock](worn-flash-block.md), which caused it.

**Symptom.** With 42 blocks of 2,048 bytes, a save failed in 6 of 450 runs that filled every record.

**Cause.** The records had moved into two directories of up to 1,535 and 1,817 bytes of metadata, at every block size up to 4 KiB, and into one above that.
littlefs splits a directory that exceeds half a block, and each part keeps two blocks. The argument that none splits held only for 4 KiB and the default build.
It also failed for 4,352 to 6,656 bytes, and for many clip pages.

| Option | Result |
|---|---|
| A higher minimum | Boards of 0.4.0 would stop |
| The root directory at every size but 4 KiB | 2 KiB blocks, which are common, would wear out their superblock again |
| `metadata_max` | It only lowers the size at which littlefs splits |
| **The fewest of 1, 2 or 4 directories that fit half a block each** | None splits, so they and the root take exactly 4, 6 or 10 blocks |

**Fix.** The names form four groups, of at most 916, 619, 872 and 945 bytes by default. The bounds follow the build's clip pages and model.
If four directories are too few, or the flash lacks their blocks, the records stay in the root directory as in 0.4.0.
A flash keeps the layout in which its owner is found, so a later build with other bounds loses nothing.
The 450 runs now pass, and so do 100 from seed 4001 at each of 512, 1,024, 2,048, 2,304, 3,072, 4,096, 6,144 and 6,912 bytes.

**What remains.** The root directory has no such bound. At 4,352 bytes, where the minimum has only four blocks of metadata, 2 of those 100 runs fail. That layout and minimum are those of 0.4.0.
Keeping one half of the records in the root and the other in a directory would bound it from 4,352 bytes on, but not at 3,328 or below 2,048. That was not built, since no power of two gains from it.

**The superblock's test** had stopped asserting a failed write, since no save reaches the superblock any more. It now forces both directories to relocate, and checks
that the append to a worn superblock fails and is survived. littlefs cannot survive a failed erase of one, which an expected failure shows.

**Tests.** `test_no_split_directory_takes_the_blocks_of_records` and the two after it, and `tests/firmware/test_flash_faults.py`.
