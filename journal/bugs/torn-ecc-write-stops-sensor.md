# One power cut could stop a C sensor on flash with ECC

**Found by** an independent test that followed public reports on littlefs.

**Symptom.** After 2 of 16 power cuts during a write, every later start failed with `MASKVOTE_FLASH_FAILED`.

**Cause.** On such flash, the interrupted unit is unreadable until it is erased. littlefs reads it at each mount, to find the end of a metadata log, and the sensor treated every failed read as the end of the device.

**Fix.** A failed read is repeated for each program unit, and an unreadable unit reads as the byte 0xA5. Checksums reject it, and since it is not erased, littlefs compacts into the other block.

Returning `LFS_ERR_CORRUPT`, which littlefs accepts there, was not enough. It reads 256 bytes at a time, so one torn unit also hides the intact commits before it in that read, and confirmed records become old again: in the power-cut test, the ledger lost charges.
Nor may every failed read count as damage: a device that stops answering would look empty, and be formatted. So the sensor first checks that the start of some block is readable, and otherwise stops as before.

**Cost.** None without a failed read.

**Tests.** `test_power_cut_at_any_write_changes_no_vote_model_report_or_label` on flash with ECC, and `test_reads_that_fail_for_a_while_lose_no_record`.
