# Labels for single clips, and the sensor's wall clock

The first design of reports labelled whole batches, and ignored the sensor's wall clock. Against 0.3.0, it lost the labels of a night that spans midnight and of clips older than 91 days,
and with a shared clock 5 hours behind, 5 of 6 plain files got a wrong label. Options without a number were only reasoned.

## What a page names

| Option | Result |
|---|---|
| One batch per clip | Deletes the batching, but the radio cost then grows with the clips, and three a night already fill the allowance |
| Ranges of time, which the sensor applies | It needs a signed time, 64 bytes, and its own dating again |
| Ranges of stamps | The cloud needs every anchor for ever, and file times need a second axis |
| **A batch number and the seconds within it** | Reports do not grow. A sensor stores two numbers per clip |

Keeping whole batches beyond 91 days would cost 4 to 7 GB a year per million sensors. A record keeps three times per batch instead. It dates the oldest eighth to quarter early, while their tokens are retained.

## The wall clock

A batch with file times carries the wall clock, so the cloud measures its error. Converting file times to stamps on the sensor needed no new field, but mislabels the clips of a right recorder, as 0.3.0 did.
If both readings fit, a label must cover both. With one wake a day and ranges of a day, an error of hours thus costs the labels, which 0.3.0 had right for a shared clock and wrong for a separate one.

The field raised a `--once` sensor's radio time to 0.0305 s a day, even with shorter offsets. Spans in units of 3 minutes brought it below 0.03.

What failed:

- Only a boot with a batch has a token, so the scan before it was bounded by the previous day's. Planned sleeps now count if they add up.
- A report that was 12 minutes late made a right clock look wrong, and cost a third of the field benchmark's sensors labels. A clock that agrees with its token now counts as right.
- Two steps between two scans, or one without contact, gave wrong labels in 2 of 600 histories. Such scans now use their bounds.
- A gateway that dropped three loud nights kept them out of the history, since the later nights had been evaluated. Evaluation now resumes before a gap.

## The known issues of 0.3.0

Select each with `pytest -k`. A limit is one of docs/reference/fault-model.md.

| Name | End |
|---|---|
| `before_a_restarted_node_leads`, `each_clip_of_a_dead`, `time_forged_while_the_other`, `power_cut_that_corrects_the_clock`, `unmeasured_step`, `one_misdated_night`, `wrong_only_between_two_wakes`, `recorder_with_irregular_times`, `step_by_whole_days`, `reuses_clip_names`, `outage_repeats_no_alarm`, `straddle_a_wrong_midnight`, `late_second_channel`, `three_days_before_a_release`, `just_before_an_alarm`, `without_contact_after_an_upgrade`, `upgrade_with_retained_clips`, `cloud_time_of_a_migrated_night` | Fixed; the test has that name |
| `disputed_in_several_wakes`; `step_within_a_migrated_night` | Fixed: `forged_in_several_wakes`; `within_the_night_of_an_upgrade` |
| `small_error_of_the_sensor`, `date_name_from_a_separate`, `stops_daily` | No wrong label, and all labels if the scans are closer than the error. Otherwise the limit of two readings |
| `whose_own_clock_is_wrong` | Fixed with stamps or a running sensor. With `--once`, the limit of a recorder's own clock (`two_histories_with_other_labels`) |
| `step_that_precedes_all_samples`, `just_before_the_upgrade` | Limit: an error that changed before its first measurement |
| `unknown_old_leak_clips` | Limit: files with earlier times, night after night |
| `both_gateways_restart` | Limit: most cloud clocks are wrong. 0.3.0 corrected the labels if a gateway kept running, and this design does not |
| `lying_sensors_delay`; `false_alarms_of_a_noisy` | Limit: sounds that pass for leaks; a matter of the model, not of dates |
