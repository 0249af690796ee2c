# A worn flash block failed the C sensor on every pass

**Found by** a design review, and by an independent test that followed public reports on littlefs.

**Symptom.** With one block of 32 that could not be erased, 133 of 1,000 saves failed, and each needed a reset. 3 to 13 of 39 clips were lost.

**Cause.** A failed write or erase returned `LFS_ERR_IO`. littlefs continues in another block only after `LFS_ERR_CORRUPT`.

**Fix.** They return that code while the device is still readable. If no free block is left, the status is `MASKVOTE_FLASH_FAILED`.
The least block count is unchanged, since the block count of a flash in the field cannot change. The porting guide says that each further block replaces a worn one.

**The superblock.** littlefs cannot relocate blocks 0 and 1, which held the root directory and so took most erases. Its wear levelling moves the records out of them, but needs two more blocks.

| Option | Result |
|---|---|
| Two more blocks by default | 8.2 kB, with 0.8 kB left of the 224 |
| Move the root directory at the first start | littlefs can split up to 3,348 bytes of metadata into three pairs, and the minimum has room for two beside the superblock |
| Remap a worn block 0 or 1 below littlefs | The map needs its own atomic storage. Not built |
| **Two directories, of at most 1,535 and 1,813 bytes** | Neither exceeds half a block, so neither splits. The root changes only when one moves, so wear levelling is always on |

A flash of 0.4.0 keeps its layout, since moving its records would need free blocks.
The directories and `counter_id` cost 0.8 kB of code. Not moving code out of loops saves 1.0 kB, for 2% more instructions per clip.

**Tests.** `tests/firmware/test_flash_faults.py`, and the power-cut test with five worn blocks.
