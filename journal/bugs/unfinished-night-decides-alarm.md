# A night's first clip started and ended alarms

## Found

An independent test of labels and alarms scanned a night's clips as they came. A quiet first clip ended a true alarm, and a loud
one started a false one.

## Cause

The rule was applied to the latest night at every scan, and only to that one. So the result also depended on when the scans ran.

## Fix

A night is judged once a scan has begun after its UTC day, or a later night has a clip. All such nights are judged in order. If a
late clip changes the last one, its decision is made again from the state before it.

The first version compared with the present time. A rule that arrived during a boot's first scan then judged a night whose other
clips were unread.

## Cost

An alarm starts and ends at the midnight after its last night, or at the first scan after it: 22 hours later for clips at 02:00
UTC. The number of nights is the same. A sensor's first release also reports the alarms that started and ended within its last 16
nights.

In `benchmarks.field.nights` (seed 911, one run), 25 of 53 leaks were listed before their fourth night's clip, and 42 before the
fifth. [An earlier run](../field.md#measurements) had 43 before the fourth. No label or alarm was lost.

No earlier decision is safe. A night's score is a median, and nothing limits its clips, so until midnight enough further ones can put it on
either side of the threshold. Judging once a night has its usual number of clips, or after its usual hour, gives the original fault on the first
night that departs from the habit. It also makes the events depend on when the scans run, which the property test forbids. Nights from noon to noon
would save 12 hours for clips at 02:00 UTC, but cost as much for clips after noon, and change which clips every existing night has.

## Test

`test_an_unfinished_night_neither_starts_nor_ends_an_alarm` and `test_a_late_clip_corrects_the_decision_of_its_night` in
`tests/field/test_sensor_nights.py`.
