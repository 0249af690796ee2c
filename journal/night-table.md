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
