# Trusted clips from one district make too many clips uncertain (open)

**Found by** the benchmark of the `uncertain` mark.

**Symptom**, with 0.2.0. Up to 2.3% of ordinary clips are marked, against a limit of 2%.

**Cause.** The range of ordinary sounds is fitted to the trusted clips, and one district has fewer kinds of background than the fleet.

**Attempts.** Wider margins, floors and separate scales failed; see [uncertain clips](../uncertain-clips.md).
We then fitted the limits with half of the clips varied. Cells are the percent of ordinary clips that the worst of 15 districts (200 clips, seed 1) marks / of clips with a weak ten-band trigger that 400 trusted clips mark:

| Variation | `field` | `builtin` | `independent_b` |
|---|---|---|---|
| None; frequency shifts or street sounds change nothing | 7.5 / 75 | 1.6 / 23 | 5.2 / 80 |
| Random materials | 5.4 / 75 | 0.8 / 18 | 3.4 / 68 |

Materials miss the limit and weaken the defense against backdoors, so they were left out.

**Test**, expected to fail: `test_ordinary_clips_are_seldom_uncertain_with_trusted_clips_from_one_district` in `tests/model/test_known_limits.py`.
