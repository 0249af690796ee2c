# A stale page overwrote a colleague's work

**Found by** an independent test of the dashboard in a browser.

**Symptoms.** A second dispatcher's Close turned `leak` labels into `no_leak`, and a second Assign replaced the crew. Two presses of Reopen undid two visits.
Closing a filtered group labelled its hidden member. After a lost reply and a colleague's `reopen`, Close said "done" and did nothing. A crew that was typed before Acknowledge was dropped.

**Cause.** A command named only IDs, and not the state that its user had seen. The page repeated a command ID whose effect had since been undone.

**Fix.** Each row has a `revision`, and the page sends those of the alarms that it showed as `expected_revisions`. The leader compares them in the step that builds the entry,
and a group has only those members. That also makes an action apply at most once, so the page no longer repeats a command ID. A field that the pressed button would not store is refused.
The command line keeps its meaning, and prints the alarms that it has changed.

**Options that lost.**

- The revisions at the click. A refresh just before it would adopt a colleague's action that nobody has read, so the page keeps those of the selection.
- Sending the members' IDs in place of the group's. With the status filter `all`, that would close settled members again, and it would skip the check of the group's width.

**Cost.** A group closed in the browser no longer labels members that ended unseen after the repair, which the command line does.

**Tests.** `tests/dispatch/test_expected_revisions.py`, and `test_an_action_changes_only_what_its_dispatcher_has_seen` in a browser.
