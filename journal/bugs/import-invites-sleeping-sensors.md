# A label import or revocation invites sleeping sensors without waiting for them

**Found by** an independent test of the sensors and gateways, twice on real processes.

**Symptom.** 150 sensors had a cohort of 20, and no imported labels. After an import for 30 of them in mid-schedule, the next five rounds counted 58 of 144 invitations, without any fault.
Three of those 30 woke in every round, and cast 6 of the first two rounds' 19 votes. With a `configure --cohort-size 21` after the import, the round waited, all invitations counted, and they cast 5 of 56.
After the revocation of 40 of 60 sensors, a round counted 8 of 20. The effect on accuracy was not measured.

**Cause.** New strata or a smaller fleet raise the invitation rates. `_plan_open_round` waited for sleeping sensors only after a change of the schedule's parameters or length.
Only the required turnout of a third then bounded the share of sensors that never sleep.

**Fix.** Whenever the plan's inputs change, `estimate_missed_share` compares each sensor's wake under the old plan with its invitations under the new one.
If over 20% of the votes in the next 4, 8, 16 or more rounds would be missed, the round waits for the longest sleep. This also covers a lower share whose shorter invitations raise the cursor's rate.
Smaller estimates add up in the optional field `OpenRound.missed_share`, and expire within the longest sleep.
On real processes, the five rounds after the import then counted all of their invitations, and the round after the revocation 20 of 20.

**Cost.** Such a change delays training by the longest sleep: 240 s in the test, and about 4.3 h at 200,000 sensors. A further change without `--now` waits for that round.
The estimate takes the leader about 25 ms at 200,000 sensors, in addition to planning the cohort a second time.
Below the threshold, some invitations are still missed. In a model of the wakes with 40% misses and default plans for 300 to 200,000 sensors (seeds from 901), changes without a wait lost at most 19% of the votes
in any window of at least 4 rounds from the change. The effect on accuracy was not measured.

| Rejected | Why |
|---|---|
| Waiting after every change | Each daily import would cost the longest sleep |
| A share without a minimum denominator | With a cohort of 4, a change of one sensor reached 23% |
| Waiting in fleets of under 10 sensors too | Fault schedules that revoke their absent sensors then exceed the 90 s for convergence. One attacker is over 10% of such a fleet |
| Counting reinstated sensors as awake | In one of two runs without the wait, the next round counted 17 of 32 |

**Tests.** `tests/cloud/test_raised_invitation_rates.py` and `tests/training/test_missed_share.py`.
