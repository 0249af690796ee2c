"""The replicated state: its parts, the records of entries, the schemas of commands, and their migrations.

A log entry has a record of what happened, and replaces some named parts of the state. The leader computes
each new value, so no follower's arithmetic can change a version. No part that changes in every round grows
with the number of sensors.

- `version`, `learning`, `open_round`, `cohort_progress` change every round.
- `release_jobs`, `releases` change when a release is due, computed or approved.
- `next_fleet`, `next_parameters` change by command.
- `fleet`, `parameters`, `cohort_plan` change to match those, with the next version.
- `archived_versions_N` change when compaction drops a version's entry.
- `topology`, `former_assignments`, `pair_keys`, `report_keys1`, `sensor_names`, `trusted`,
  `retired_shared_clips`, `control`, `operations`, `alarm_policy`, `site_*`, `action_*` change by command, at
  once.

`parameters` holds the hash of the feature and network specification. The part `formats` numbers each part's
format, and each record has its own number. A node refuses a later format. It converts an earlier one in
memory (`cloud/state/migration.py`), and the next entry stores the result, so a crash cannot leave half a
migration.
"""
