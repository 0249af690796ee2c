# Cloud clocks that step together date reports for good (open)

**Found by** a review of the fault model. Its two histories need every gateway and sensor to be wrong too, so they do not cover a step that the gateways contradict.

**Symptom.** The cloud clocks step back by an hour, and are corrected a minute later. A report of that minute keeps an arrival that is an hour before it was sent, so its clips can get the labels of the wrong time.

**Cause.** Two cloud clocks that agree confirm the time, and gateways are asked only without them.

| Option | Result |
|---|---|
| The time is unconfirmed whenever most gateways disagree | Reasoned: wrong or lying gateways would stop tokens and labels while every cloud clock is right. `test_wrong_gateway_clocks_delay_no_report_while_cloud_clocks_agree` forbids it |
| It is unconfirmed only after a step, until the clocks step back or half of 15 gateways leave the earlier time too | Built. It fixed steps of two and of three clocks, by an hour in each direction. Two of 127 tests of clocks then failed, so it was undone |

In one of those tests a contact kept a time that was three days behind. In the other, only the cloud clocks move to another day, and a round was then delayed; the gateways get no token while the time is unconfirmed.
The second is the option's real cost: a correction of only the cloud clocks looks the same as a wrong step. Until the gateways followed, there would be no tokens, silence alarms or unattended retraining, and `status` would not say why.
The option also misses a step across a restart. A next attempt needs that reason in `status`, and a time limit on the gateways' veto.

**Test.** `test_a_step_of_all_cloud_clocks_dates_nothing_for_good_if_the_gateways_keep_their_time` is expected to fail.
