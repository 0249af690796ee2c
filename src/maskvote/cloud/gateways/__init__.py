"""Sessions with the gateways, and what the cloud certifies and sends to them.

These rules apply on slow lines:

- Window: a district's unacknowledged copies are limited to what the line delivers in twice
  `replication_timeout_s`, but at least 16. The queue pauses for a report.
- Announcements: queued votes are announced in `HeldVotes`. If the sensor resends one to the partner, it is
  `saved` without its copy.
- One pass: if the first pass reveals every vote, the leader computes the tallies. Gateways encode their own
  deltas.
- Transfer time: the leader neither asks the standby nor omits a district for 1.5 times what its report needs,
  even if the round then outlasts its period. The standby of a silent primary gets what is left of that time
  or of 40% of the period. The size comes from the registry and the rate from 60% of the gateways.
- Late reports: once a gateway's report has come after its pass, that leader allows it 1.5 times as long, up
  to 40% of the period. A district whose two lines are slower than the others' thus loses one round for each
  new leader or session.
"""
