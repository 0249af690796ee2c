# The scrubber verified the page cache, not the disk

**Found by** a review of the code.

**Symptom.** A pass over a cached store read nothing from the device, so damage there stayed hidden until a reboot, when other copies might be gone too.

**Cause.** SQLite reads through the kernel's cache and its own.

**Fix.** A pass first moves the WAL into the database, then drops the file's cached pages and reads them again, 1 MiB at a time, and empties SQLite's cache.
Dropping the whole file at once would leave a round's reads to wait for the device. Only Linux has the call.

**Cost.** Each pass reads the whole file from the device, and takes twice as long. For 21 MB, its longest step rose from about 2 ms to between 8 and 19 ms.

**Test.** `test_scrubbing_finds_damage_that_the_page_cache_hides`, in which the cache is simulated.
