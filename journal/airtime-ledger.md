# An airtime ledger that holds against an outside meter

## Problem

The meter counts every datagram in both directions, lost and duplicated ones included. The sensor sees only what it
sends and what arrives, may reboot at any moment, and has no trusted clock.

## Rules

Each was removed alone, and `tests/sensor/test_budget.py` then fails:

| Rule | Without it |
|---|---|
| Charge 1 + `max_duplicates` copies | the budget is exceeded on a link that duplicates |
| Keep the reservation for a missing reply for two hours | a paused gateway answers its queue 58 minutes late, after the reservations expired |
| Count only running time | each boot's clock origin refills the ledger |

The first rule halves the usable budget by default, to 37.5 kB an hour. A 10-minute round needs about 7 kB an hour,
so it costs nothing there, and at 30% loss the sensor still votes in at least 45 of 48 rounds. Rounds shorter than
about two minutes need `max_duplicates = 0` or a larger budget.

A start marker covers a ledger that was lost or restored; [code-review.md](code-review.md#a-sensor-with-an-empty-or-old-disk) has its options.

Unrequested datagrams are not charged. Charging them would let anyone in range silence a sensor.

## What went wrong

- With a budget of 0.5 s an hour and a dead primary, the sensor never reached its standby: the unanswered attempts
  used up the budget before the failover, and the next wake began with the primary again. Running out of budget
  after an unanswered attempt now counts as that gateway's failure.
- While a primary was down, each sensor tried four times per round to give it a second copy: 366 extra bytes a
  round with the fetch before it. One probe makes that 195.
- Removing the sync before a send passed every budget test, because the simulated reboots never fell between the
  send and the sync. A test now checks the disk at the moment of each send.

## Resets and powering off

Counting only running time, up to the last save, silenced a sensor that was reset every two minutes, and would silence one that
powers off between wakes. Its wall clock knows the missing time, but may step. The earlier tests checked only that a reboot loop
stays within the budget, never that it goes on voting.

| Attempt | Result |
|---|---|
| A gateway's monotonic clock, asked for above 25% use | Exact and kept. It ages only the charges before the previous reading; advancing the whole ledger would expire new ones. It needs a gateway, so an outage still fills the ledger |
| A reserve of 10% that two idle hours on the wall clock free | Safe, but a sensor was still over budget 3 hours after a 20-hour outage, and every sensor lost 10% |
| Up to 4 minutes per jump of the wall clock, with charges 4 minutes longer | Returns at once, and is safe for one step. With a step at every boot it used 6.9 of 4 s, and 13.4 of 12 s |
| The same, once per request, and not for two hours after a step is seen | Both tests held, but a step shows only as a jump back, or against a gateway's clock. With a leap forward at each boot, 5 s apart, and no reply, it used 109 of 30 s, and 256 s if the replies were sent and lost |
| No wall clock. A sensor that boots with over 25% used and reaches no gateway keeps running until it has paid for its retries | Kept: the same loops stay within 30 s, and a sensor votes in the first round after outages of 2, 9 and 20 hours |

No bound on the wall clock's credit can do both. To a sensor without a gateway, 120 wakes in 20 hours look exactly like 120 boots in
one hour, and their retries reserve about 120 kB of the 75 kB. Only running time tells them apart.

The price is power: such a wake lasts up to 3 minutes, with the radio off. A device that cuts the power before the wake has ended keeps
its budget, but a long outage then fills its ledger, and it is silent until it has run for long enough.

Later fixes: [a forged gateway clock](bugs/forged-clock-exceeds-budget.md), [power cuts during a wake](bugs/power-cuts-fill-ledger.md) and
[a restored disk](bugs/restored-sensor-disk.md).

## A ledger that a microcontroller can hold

The ledger had up to three copies of its charges, each with two snapshots. Four mechanisms bounded a wasteful gateway: an allowance, a reserve,
update checks and a lag monitor. Now each gateway has 33 slots of 4 minutes, its own share of the budget and its own partial download, and one checkpoint serves all clocks.

| Option | Result |
|---|---|
| A token bucket | Not built. Its size plus an hour's refill must fit the budget, so a short schedule could not use the whole hour |
| Only running time, without the clock and usage sections | Built, and about 100 lines shorter. A device that powers off needed up to 65 s of uptime per idle wake and 131 s per vote, and a restored disk got a second budget. Undone |
| Snapshots that expire by a count of bytes | Charges lasted for hours and left the wrong gateway's account. Replaced by moving the ledger's time |
| A larger share for as long as the other gateway has failed | A liar held 96% of the budget for a day. The extra share now ends when the other's cross-check is due |
| A new checkpoint forgets the other gateway's clock | Each change of gateway lost an interval, and the ledger held twice the true use |
| A cross-check starts only below half of the budget | Without a clock, 5 of 12 sensors never read the primary's clock again, and stayed over budget |

Shares also end the [delay without a reserve](bugs/endless-reply-takes-budget.md). Timeouts that follow the round trip, and reservations that a later
reply shortens, end the [delay by retries](bugs/reservations-delay-release.md). The tighter use exposed that a duplicated request's listening was not charged: 4.03 of 4 s.

## The cloud's clock

A sensor without `--once` or a real-time clock counted time without power only if both gateways' clocks showed it. With one working gateway, it skipped wakes after frequent power cuts.

| Option | Result |
|---|---|
| Trust the one gateway | A liar and a crash loop exceed the budget |
| The versions' signed deadlines | They show that time has passed, but not since when: a liar saves up a day's versions, and serves them in a minute |
| A proof that arrives with the next wake | No reply waits for the backhaul, but the ledger needs a third copy of its charges, from the time of the nonce. Not built |
| **A query with a nonce, which the leader answers with its clock and a MAC** | No wake is skipped in 60 and 100 boots, with one gateway, a dead second one, or one that withholds the proofs |

It replaced the rule of two gateways, which two liars could defeat once per start. Only a sensor that has used a fifth of its budget and whose own clock shows
no downtime asks, once per start. A new leader has another clock, which loses one interval. While no cloud node leads, gateways send sensors away anyway.

## Unpaid probes

A sensor that started during an outage kept its schedule, so the uptime that pays for its probes accumulated, and the next start waited for all of it: 7.06 h after a day with rounds of 5 s.
Each wake now discards the earlier wakes' share. Limiting the sum to the ledger's lifetime would still have left 2 h.

That sensor also retried every 10 s, its longest sleep. We built a backoff to 20 minutes, with each retry after that uptime, and the day had under 200 wakes. It was undone: such a sensor
is reachable again long before it wakes, which breaks P10.
