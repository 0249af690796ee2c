# One disputed time kept a clip unlabelled, although both of its times had the same label

**Found by** the property test of labels, with seed 2003.

**Symptom.** A gateway told a time that was 12 hours old in one wake, since it had yet to learn of a step of the cloud's clocks. One clip never got its label.

**Cause.** The wrong sample gave the clip a second candidate offset. That stayed unverified, and any unverified candidate removed the label.

**Fix.** A clip has a label if all candidates agree on it, and one of them is verified. A forged candidate can then only remove a label. It was the first attempt, and has no known cost.

**Second fix.** If the two times had different labels, or the wrong offset was the only candidate, the clip still had none. That ended 3 of the
seeds 2000 to 2299 (2026, 2073 and 2253). A single disputed sample is now outvoted if the next one repeats an earlier offset, and that offset puts the clip between its two
samples (`select_outvoted_clips`). The first version ignored the disputed sample's own time. A liar who disputed one true sample then moved a label by a day, so the clip must now fit both times.

**Open.** An offset that several wakes have sampled may be the true one, so its clips have no label (seed 2253).

**Tests.** `one_disputed_time` and `disputes_one_true_sample` in `tests/field/test_forged_time.py`, with `disputed_in_several_wakes` as the expected failure.
