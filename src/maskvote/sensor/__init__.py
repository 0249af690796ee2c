"""The sensor role.

A gateway may lie, so the effect of each unsigned input is bounded:

- Sleep, retry interval and period: the signed limit. A short period shortens no timeout.
- Clock: it refills the budget no faster than the sensor's own clock, or the cloud's.
- Time token: an old or false one only widens the range of a clip's time, which can cost its label.
- Wasted airtime: a fetch goes to the other gateway once one has cost half of the budget, and ends at 5/8; a
  quarter more while the other is down. Each has its own partial download.
- A slow reply: the sensor leaves after an hour, or a minute if the other gateway's cross-check is due.
  Timeouts follow the round trip, up to 8 times `reply_timeout_s`.
- Metered usage: that gateway's share of the budget.
- Receipt: both gateways get every batch. A claimed gap costs 128 batches a day, and a claimed conflict a new
  journal in 30 days.
"""
