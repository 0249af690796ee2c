# The night table

A ranking of sensors by their rise needs 49 nights of every sensor each morning. Those nights existed only inside each sensor's compressed record, which takes 1 to 4 ms to decode and date: over an hour for
a million. The summaries have 16 nights, and only those of the latest release. `field/night_table.py` keeps 91 nights of all sensors in memory, without I/O, so that a cloud node and a run over past recordings read
the same type.

## The interface

| Call | Does |
|---|---|
| `write_cells(NightCells)` | Replaces any cells: one night of the fleet, or all nights of some sensors (`build_night_cells`) |
| `read_score_bins`, `read_uncertain_flags`, `read_releases`, `read_levels` | Return a copy [sensor, night] for a range of nights and a slice or an array of sensors. A missing night is 0 |
| `clear_sensors`, `set_sensor_count`, `list_nights` | For new dates, enrollments and restores |

A reader gets copies and names one column, so the layout can change without it. The table holds facts only: baselines, districts' medians and ranks belong to their readers.

## Layout

| Question | Chosen | Rejected |
|---|---|---|
| Order | By sensor, then a ring of nights. Quartiles sort along the last axis, and a sensor's nights are one write | One array per night. A new night is contiguous and is one file, but a sensor's history takes 273 writes from Python |
| Releases | One byte per cell, an index into a list. It becomes 4 bytes once sensors have claimed over 255 releases | Always 4 bytes: 728 MB at 2,000,000 sensors. The low 16 bits: 364 MB, and two releases could silently be equal. One per sensor: a baseline must know where the release changes |
| Expiry | The 91 highest nights that were written | The 91 nights before today. A clock that jumps ahead would erase all, and the table would need a clock |
| Levels | 8 bytes per cell, allocated with the first | They are 73% of the table, and may never be sent |
| Growth | Each column is the first half of a zeroed array, whose other pages take no memory | `ndarray.resize`. I expected `realloc` to remap the pages, but it copied them: 2.1 s and a peak of 3.5 GB, against 2.2 GB |

## Costs

These are CPU seconds for 2,000,000 sensors, from one run on a shared machine. The table takes 546 MB, and 2,002 MB with levels.

| Operation | Seconds |
|---|---|
| Write a night of all sensors with levels, and expire the oldest | 0.32; 4.8 for the first, which maps the pages |
| Read 49 nights of scores, in slices of 65,536 sensors | 0.07 |
| Read 14 nights of levels | 0.20 |
| Write 91 nights of one sensor | 0.00007 |

## On a cloud node

Each derivation replaces its sensor's cells. The store has them in rows of 32 sensors, written in the transaction of the summaries, since deriving them again takes as long as a whole replay. A sweep finds each sensor whose
table lacks its summary's latest night, and queues it last. That one rule fills the table after an upgrade, and repairs a damaged row. Levels are not stored yet.

## Previews

With segments alone, a node stored a backlog in seconds and then needed 4 ms for each sensor. The nights had to reach the table without their records.

| Option | Result |
|---|---|
| Decode and date by column, in NumPy | A prototype took 6 µs per report, but only for stamped clips of one boot. It needs a second decoder and a second rule for dates, and each further case needs state per sensor |
| Keep each sensor's last anchors, and analyze only the tail of its record | It is as exact as the record only if the tail has every anchor that matters, which depends on the fault. Not built |
| **Date each report by its own anchors, with the record's code, and derive the record later** | 21 µs per report in a worker, beside 16 µs for its MAC and block. There is one rule, and a wrong preview lasts only until the sensor's turn |

A preview changes no alarm, checkpoint or label. A sensor whose nights could change one is derived at once, as before. So the gain is in latency: every record is still merged each day, and that takes as long as it did.
Delaying that merge for days needs nodes that compare segments, which belongs to [the last step](report-segments.md#the-design).

These are the quiet reports of 60 [random histories](random-clock-histories.md) of clock faults in each mode, seeds 0 to 59. `python -m tests.field.random_histories` counts them.

| Recorder | Reports | Previewed | Previews whose nights the record later changed |
|---|---|---|---|
| Plain files | 505 | 297 | 0 |
| Stamps | 524 | 483 | 0 |
| Stamps, and no power between wakes | 933 | 738 | 0 |

After the dating had changed, seed 20203 gave a wrong preview: a report without a token had plain files that were a month older than its previous scan. Such a report now waits for its record.
With that, 57 histories of plain files had 415 previews of 748 reports, and none was wrong.

Four versions failed in `benchmarks.report_storm replay`, in which 2% of the sensors need their records:

- Only quiet nights were previewed. The fleet's rule had fallen to 1.2 deviations above the mean, which a tenth of the nights exceed. Three such nights among the last six still caught a tenth of the sensors in two days.
  Now only a run of three counts, which is the least that the rule needs.
- Only the uploads that went to a worker were previewed. The others' sensors loaded the event loop, so the gateways' windows stayed small, so more uploads stayed on the event loop.
- Nothing was previewed before the node had its peers' alarms. In those seconds it stored the first reports of up to a quarter of the fleet.
- Each upload was applied alone, for about a millisecond of NumPy calls. A saturated node has small uploads, so that took a quarter of its time. A step's uploads are now applied together, for a tenth.
