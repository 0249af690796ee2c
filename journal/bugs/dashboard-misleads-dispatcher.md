# Five wrong answers of the dashboard

**Found by** an independent test in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| On a phone, an action also changed the alarms whose markers had been tapped to read their addresses | A tap selected the alarm, and the form showed only a count | A marker opens a popup with a button. The form names the selection, and says when a refresh drops part of it |
| During a stage, 100% of the sensors held the old release, and a sample of 75 was given as 60 | The share counted all later releases too. The size was that after the cap on large districts | Each release has its own share, and the text gives both sizes |
| A group's ID listed only its first member, and an unknown alarm's ID listed another alarm | The filter used only the sensor's part of the ID | The API's filter `id` resolves an ID as the commands do |
| After the busiest gateway's restart, another was named as the busiest | A gateway's meter starts at zero | With a partial count, the figures say "at least" and name no gateway |
| A download had no byte order mark, and a spreadsheet that splits at semicolons got a formula from `a;=1+1` | Only a cell's start was escaped | The mark, and an apostrophe after a semicolon, tab or line break that precedes a formula |

Quotes alone do not fix the last one: they are not at the start of a cell when the line is split at semicolons, so Python's `csv` reader still returns `=1+1`. No spreadsheet was tried.

**Tests.** `test_a_phone_acts_only_on_what_it_names_and_keeps_the_repair`, `test_after_a_restart_no_gateway_is_named_as_the_busiest`, `tests/cloud/test_unapproved_releases.py` and `test_no_cell_is_a_formula_at_any_separator`.
