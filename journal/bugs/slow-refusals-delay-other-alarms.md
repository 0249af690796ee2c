# Slow refusals of a webhook with one worker delayed other alarms

**Found by** an independent test of [the forwarder's fixes](forwarder-loses-and-delays-events.md).

**Symptom.** A new alarm's event waited for 39 s behind the retries of refused events.

**Cause.** A refusal that took over 0.5 s looked like a hanging request, so further retries started beside it, and filled the webhook's queue. The limit of one retry applied only after a timeout.

**Options.** This is the third fix of the overlap, so the special state for a stall is gone. A window that grows while replies take no longer keeps probing, and by my count queues up to three refusals.

**Fix.** A retry starts only if a later request has overtaken every running retry, which proves that the webhook serves requests in parallel. After a failed retry, first attempts have priority for as long as it took, so a burst of new alarms waits for one refusal, and not for one each.

**Cost.** Without other traffic, slow refusals are retried one after the other at any webhook, so 100 events with refusals of 3 s are each retried every 5 minutes.

**Test.** `test_slow_refusals_of_one_worker_delay_new_alarms_by_one_refusal`.
