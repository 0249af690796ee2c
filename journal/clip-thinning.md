# Which clips a C sensor keeps of a night

The default store has 56 slots for 16 nights, so a night keeps 3 clips, and is thinned while it is still being recorded. A later release must estimate from them whether most of the night was loud,
and how many clips were. Keeping the last three [started and ended alarms](bugs/release-rescores-last-clips.md).

| Option | Result |
|---|---|
| Three clips evenly spaced in time, or at random | Calculated, not built: with 5 loud clips of 30, two of three random ones are loud in 6% of nights, and with 12 in 35% |
| Keep the middle ranks, by dropping the highest and the lowest score in turn | Right for a complete night. During the night there are 4 clips at each eviction, so it always drops from one end. It also loses the count of loud clips |
| Keep the scores if the model's hash is unchanged | Exact, and needed since faint alarms use the median's value. It does not help after a withdrawn release, or with `rollback 0`, whose distilled mask differs from version 0 |
| **That, and a weight per kept clip** | Chosen. An evicted clip's weight goes to the clip of its batch with the nearest score, on the same side of the threshold if there is one |

With weights, the model that recorded a night gives exactly its count of loud clips again, in all 24 nights of `tests/firmware/test_rescoring.py`. Another model gets a sample that is stratified by the old scores.

The weights are a small record of their own, since updating a kept clip's page would erase a block. They are written before the page that replaces the evicted clip, which leaves it with the weight 0 after a power cut.
The score at recording time took two padding bytes of a clip's entry. They have any value in a flash of 0.4.0, but only guide the thinning, so the format is unchanged.

A review vote still counts each kept clip once, so a night's rare sounds have more weight there than they had in time.
