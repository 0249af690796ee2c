# A worn flash block failed the C sensor on every pass

**Found by** a design review, and by an independent test that followed public reports on littlefs.

**Symptom.** With one block of 32 that could not be erased, 133 of 1,000 saves failed, and each needed a reset. 3 to 13 of 39 clips were lost.

**Cause.** A failed write or erase returned `LFS_ERR_IO`. littlefs continues in another block only after `LFS_ERR_CORRUPT`.

**Fix.** They return that code while the device is still readable. If no free block is left, the status is `MASKVOTE_FLASH_FAILED`.
The least block count is unchanged, since the block count of a flash in the field cannot change. The porting guide says that each further block replaces a worn one.

**Still open.** littlefs cannot relocate its superblock, which is blocks 0 and 1. With wear levelling, it moves the records out of them after 500 erases, and then rarely writes them.

**Tests.** `tests/firmware/test_flash_faults.py`, whose `test_no_save_fails_with_a_worn_superblock` is an expected failure, and the power-cut test with five worn blocks.
