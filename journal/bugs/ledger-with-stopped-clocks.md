# A sensor that restarted often, with stopped clocks, skipped wakes

**Found by** an older reproduction, which kills a running sensor every 2 minutes under clocks that restart at nearly the same reading.

**Symptom.** After two hours the sensor was over budget in many boots, although it had used little airtime.

**Cause.** Since [the fix for forged clocks](forged-clock-exceeds-budget.md), time between two runs counted only as far as the sensor's own
clock confirmed a gateway's. Without `--once` there is no printed sleep to fall back on. The ledger also lost real running time: the process's
start-up, and up to a minute before the kill.

**Fix.**

- The start-up counts, except for any part in which the previous run still saved the ledger. A ledger that is a quarter full at the start is saved
  every 2 s, and later at 1/30 of the uptime. These two pass the reproduction, whose district has one gateway.
- A sensor without `--once` keeps one more copy of its charges per gateway, aged by that gateway's clock alone, once per run. The higher copy is
  an upper bound as long as one gateway is honest. The copies start when a gateway's clock gains on the sensor's across a restart, and
  the first wakes of its runs then alternate between the gateways.
- The ledger keeps a sample of two clocks, so a `--once` sensor no longer loses an interval at each cross-check.
- Charges age in steps of at least 4 minutes. Steps are rounded down to minutes, which lost 40% of the time between starts 100 s apart.

**Rejected.** Trusting one gateway again, or the planned sleep: with either, a liar and a crash loop exceed the budget. Correcting the sensor's own
clock by both gateways: the correction may be for time before the latest charges, which a liar could then age. Using the copies only after a visible
reset: a clock that restarts at its last reading looks like a quick restart. The system's uptime: it has no fixed origin in a container.

**Failed attempt.** Asking the other gateway only once the copies differed by a quarter of the budget. Each copy needs an hour from its first
reading, so a sensor with 4% loss filled its ledger first.

The copies also began with the ledger's samples. An independent review saw that a liar could plant one under the other gateway's clock ID, so they
now begin without any (`forged_under_the_other_gateways_clock_id`).

**Cost.** If *both* gateways lie, they can refill the budget of a sensor without `--once` once per restart. With one gateway, or one that is down,
time without power still needs the sensor's own clock; `one_gateway_and_no_clock` was an expected failure. Such a sensor gets the same input from an honest gateway
after an hour without power as from a liar after a second. The versions' signed deadlines do not help, since a liar can hold versions back and serve them in quick succession.
That is no impossibility: a cloud node could authenticate its time and the sensor's nonce with the report key. That [has since replaced](../airtime-ledger.md#the-clouds-clock) the rule of two gateways.

**Tests.** In `tests/sensor/test_power_cycles.py`: `clocks_stand_still` (also with one forged clock), `two_forged_clocks`, `start_up_counts_once`,
`does_not_fill_a_current_ledger` and `loses_no_time_by_changing_its_gateway`.
