# A swapped batch of trusted clips was accepted if one label was rare

**Found by** an independent test of learning.

**Symptom.** `trusted add` accepted 150 clips without a leak and one or two leaks, all with swapped labels. The next release had two to four times the false alarms.

**Cause.** The check required a balanced accuracy significantly below 50%. With one clip of a label, no accuracy is significant.

**Fix.** A batch is also refused if the model contradicts significantly more than half of all its clips, unless the rarer label has enough correct
clips to rule out a swap. Requiring that the rarer label be mostly wrong too was rejected: the model misses some leaks, and one missed leak would let the batch pass.

**Cost.** Many leaks of a new kind, with under four clips of the other label, need `--confirm-labels`.

**Tests.** `test_swapped_batch_with_few_leaks_is_refused`, `test_many_missed_leaks_are_accepted_if_the_other_label_is_confirmed`.
