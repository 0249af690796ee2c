# The alarm page misstated what its list covers

**Found by** independent tests of the dashboard and of the guards.

| Symptom | Cause | Fix |
|---|---|---|
| With both gateways of a district down, its alarms counted as current | Only districts that had not reported since the node's start were named | `disconnected_districts` names them, on the page and in `alarms`, and their rows are not current |
| An error replaced the rows and the map in an outage | It was rendered into the list's section | It has its own section, so the list stays, marked with its time |
| The CSV had all rows, and groups of the default radius | The download had no parameters | It has the page's filters and radius |
| "Since" was a day early east of UTC | It was a UTC date, without saying so | It is in the cluster's zone, which the heading names |
| The chart joined nights that were weeks apart | One line had all points | A line joins only consecutive nights |
| A dispatcher could download the suspects | The role was checked by path alone | That download refuses the role |

**Tests.** `test_the_list_and_its_download_say_what_they_cover` and `test_no_line_joins_nights_across_a_gap`.
