# The restore of a large backup timed out

**Found by** an independent test of the operator's tools.

**Symptom.** `restore --after-disk-loss` with a backup of 345 MB exited with 3 in two of two runs, and advised an override, although every node ran. A repeat with its command ID succeeded.
One of 168 MB, with 9,500,000 label ranges, passed.

**Cause.** Each cloud node abandoned its ballot after a third of the timeout, 6.7 s by default. Only the decoding before the ballot was scaled by the backup's size, but the node stores the backup
and copies it to its peers during the ballot.

**Fix.** Each node's ballot gets 1 s more per 10 MB. The same restore then passed at the first attempt, in 22 s on a loaded machine.

**Cost.** A restore that lacks nodes fails later: after 122 s at that size, and as before below 10 MB. Links between the cloud nodes below 80 Mbit/s can still need a longer `--timeout-s`.

**Test.** `test_ballot_of_a_restore_has_time_to_replicate_a_large_backup`.
