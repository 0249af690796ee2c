# A sensor counted its clips again after their features were rounded differently

**Found by** the upgrade tests, which failed on a new machine without any change of the code.

**Symptom.** A sensor with the state of 0.3.0 or 0.4.0 reported all of its 16 clips a second time, in new batches.

**Cause.** A recording is identified by the bytes of its features. Any change of a file's status, even `chmod` or a copy to a new card, decodes it again, and another processor or NumPy release rounds differently: here by up to 0.000002.

| Option | Result |
|---|---|
| Identify a file by a hash of its audio | Stored records have none, and their files may be deleted |
| Round the features before comparing them | Among thousands of values, some always lie at a boundary |
| A tolerance in every comparison | Features are also the keys of four indexes |
| **A file takes the features of a record with its name and size that differ by at most 0.0001** | Every later comparison stays exact |

A tolerance of 0.001 merged clips in two tests, whose synthetic nights differ by 0.00024. A copy that gets another file name or time, and other rounding at once, still counts as a new clip.

**Test.** `test_clips_count_once_after_their_features_are_rounded_differently`.
