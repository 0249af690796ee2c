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

## By cause

With version 0 of 400 `field` sensors, the worst of 8 districts marks 3.4 and 2.7% (seeds 1 and 2). The level's limit causes 1.5 and 0.8 points of that, and the textures 2.6 and 1.8, with an overlap.

| Change | Marked | Leaks behind a band of noise that exceed a texture's limit |
|---|---|---|
| None | 3.4, 2.7 | 65, 70 |
| 3 dB more for the level | 3.0, 2.0 | Unchanged |
| and a shape margin of 2.5 | 2.8, 1.9 | Unchanged |
| 3 dB more, and the textures' floors a quarter higher | 2.9, 1.9 | 42, 54 |

No row meets the limit on both seeds, and higher floors only weaken the defense. Nothing was changed.
