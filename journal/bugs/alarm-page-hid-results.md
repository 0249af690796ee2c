# The alarm page hid results and rows, and disagreed with itself after Back

**Found by** an independent test of the dashboard.

| Symptom | Cause | Fix |
|---|---|---|
| "done" was off screen, and a double click's second half followed a link | The action bar unpinned when the selection was cleared | It stays pinned while it has a result |
| The bar covered the row that a marker had selected | `scrollIntoView` ignores sticky elements | The page scrolls by the overlap |
| After Back, a row was ticked but not selected, and the filter disagreed with the list | The browser restores form fields after the script has run | They have `autocomplete="off"`, and a cached page resets its filters |
| A sensor without an alarm had no link, and the filter refused the ID that the list shows | | The filter links to the sensor. If no sensor has that name, it is read as an alarm's ID |
| The title said "8 leaks" for 7 groups, and "healthy" after a mistyped filter | | It says "8 leak alarms", and "no alarm list" |
| A long comment got the decoder's message | | The page names the field, its length and the limit |
| A read-only user was told that an action needs an administrator | | The refusal also names the dispatcher |

`scroll-margin` for the bar's height would also scroll the table under the pointer, and `maxlength` would cut pasted text silently.

**Test.** `test_the_page_shows_its_selection_results_and_filters`, which fails with the earlier version of any of five files.
