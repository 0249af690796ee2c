# One scan without the recordings directory cost old clips their labels

**Found by** an independent test of the clients.

**Symptom.** A sensor started once before its disk was mounted. It then abstained, and reported its old leak clips again as a loud current night.

**Cause.** The scan took all clips for deleted, and dropped the records of the old ones at once. When the files returned, they were new.

**Fix.** A record stays for at least 14 days after its file has disappeared. Skipping a scan that cannot list the directory would not suffice, since an empty mount point can be listed.

**Cost.** One more write of a clip's record when its file is deleted. Beyond 32,768 missing clips, the oldest are still dropped at once.

**Test.** `test_a_scan_before_the_directory_is_mounted_forgets_no_clip`.
