# A gateway with an endless reply took the whole budget

**Found by** the property test of lies and outages, and by an independent test of the sensors and votes.

**Symptom.** Every wake ended over budget at the lying gateway. The other one got no datagram, so neither alarms nor releases passed. A wake
without budget also used up the daily cross-check.

**Cause.** Running out of budget was nobody's failure, and the cross-check counted from its start.

**Fix.** The sensor stays with the gateway at which the budget ran out, up to an allowance of about 1.6 hours' budget without a complete reply.
The other gateway then gets twice that, up to 16 times. A cross-check is a stored suspicion, which lasts until a reply is complete.

**Failed attempts.** Ending the cross-check after any datagram left the honest gateway the remainder of one wake's budget, too little for a release.
An allowance of one byte per weight broke honest downloads at 0.5 s per hour, where each block needs its own session. Changing the gateway in every
wake would discard each partial download.

**Tests.** `test_after_any_lies_and_outages_a_release_arrives_in_time_and_the_budget_holds`, and `test_a_wake_without_budget_does_not_use_up_the_cross_check`.

A gateway could also send small blocks slowly enough to stay within the budget, for weeks. An operation now leaves a gateway after an hour
(`test_a_gateway_that_sends_blocks_slowly_is_left_after_an_hour`).

## The bound of 8 rounds

That fix bounds the delay in hours. With every sensor invited to rounds of 600 s, an endless reply keeps a sensor from its honest gateway for 16
rounds. Complete replies of 20 kB are worse, at 26 rounds: they reset the allowance, and pacing then stretches the wakes before each cross-check.
A forged usage also filled the ledger of a `--once` sensor at every start. That part is fixed: the next contact is then with the other gateway.

**Failed attempt.** The ledger kept its charges by gateway, and a fetch or vote moved to the other one once a gateway had caused half of the budget,
even in the middle of a reply. The longest gap in 64 combinations of reply size, sleep, liar and mode fell to 7 rounds. An independent test then
showed worse faults, and it was undone:

- A liar that answered `received` filled the honest gateway's half with the vote's second copies, and then got every cross-check. No release arrived in 31 h.
- An honest reply with 4,000 label ranges needs more than half. With two honest gateways each sent half of it, and the sensor was over budget for 70
  minutes. With one that omitted updates, its short reply discarded the download, without limit.
- With one gateway down and 20% loss, each fetch and vote went to the dead one first. Six sensors cast 98 of 120 votes, where they had cast 115.

Counting pacing's delay toward the cross-check, alone, gave 23 rounds. It also spread a busy sensor's traffic over both gateways, so that one's usage no longer
kept a restored sensor within its budget.

**Fix.** An *update check* is a query for the version and the release, beside the usual fetch. It is due 7.5 rounds after a gateway's last complete
reply, which an ordinary cross-check normally precedes. It overrides the pacing, ends a slow operation after a minute, and has a reserve of the budget
that nothing else may use. The gateway that has recently cost the most cannot use it either. A query carries no labels, moves no vote and keeps the partial
download, so none of the faults above applies. A forged usage leaves the reserve free.

Eight kinds of waste, either liar and both modes gave at most 8 rounds, at periods of 510, 600 and 1,800 s, and at 600 s with the default model (seeds 911 to 913).

| Attempt | Result |
|---|---|
| Labels in pages, and a limit on a reply's size | Not built. A liar wastes as much with small blocks or lost replies |
| A reserve of up to 20%, at any period | A paced fleet ran out together, and a `--once` sensor with 12 s skipped wakes |
| A reserve for a gateway that is down | With 20% loss and the default model, 107 of 120 votes in place of 114. Without it, 113 |
| The time of missed wakes counts toward the deadline | A sensor that had been off paid 290 bytes for a needless check |
| A resumed download counts as a reply | 13 rounds |

**Cost.** The reserve is 10,010 of 75,000 bytes with the default model. With both gateways up and 30% loss, six sensors cast 110 of 120 votes either way, and with the tests' small
model 116 in place of 119 (means of three seeds).
An independent test ran `simulate` with 40 sensors, 20 rounds, 30% loss, 10% duplicates and a `reboot_rate` of 0.3. It counted 491 votes where the commit before the reserve
had 530 (means of seeds 931 to 934; later changes included). With seed 931, it counted 705 in place of 722 at 15% loss, and 703 in place of 705 without duplicates.
These counts include [a fault of the simulator](simulated-gateway-time.md).

**Replaced.** There was no check with a period below 504 s or a small budget. [A share per gateway](../airtime-ledger.md#a-ledger-that-a-microcontroller-can-hold) has replaced the allowance and the checks.

**Tests.** `tests/sensor/test_update_checks.py`, `test_a_gateway_that_wastes_airtime_keeps_a_sensor_from_the_other_for_at_most_8_rounds` and the test after it, and
`test_a_gateway_that_forges_the_usage_at_every_start_is_checked_at_the_next_contact`.
