# A new season lowers the accuracy until retraining (open)

**Found by** the benchmarks of alarms.

**Symptom**, with 0.2.0. The recall within three nights falls from 76 to 60%.

**Cause.** The backgrounds change, and the sensors have no labels for the new ones. The alarm rule suppresses the false alarms that would bring such labels.

**Attempts.** [The alarm rule](../operating-point.md) has three failed variants of the seasonal offset. No further design has been tried since 0.2.0.

**Test**, expected to fail: `test_new_season_keeps_the_accuracy` in `tests/model/test_known_limits.py`.
