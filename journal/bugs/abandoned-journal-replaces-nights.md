# One lying gateway ended a leak alarm, and blocked labels

**Found by** an independent test of what a lying gateway can do, with a real C sensor.

**Symptom.** The gateway kept two quiet reports, and claimed a conflict, so the sensor started a new journal. Days later it forwarded them. They replaced two loud nights that the honest gateway had delivered, and the alarm ended.
By repeating them after each wake, it also kept every label from that sensor.

**Cause.** Journals were ordered by their last arrival, which one gateway controls. The last journal replaces the others' nights, and gets the label pages. No later stamp bounds the last report of an abandoned journal, so it is dated by its arrival.

**Fix.** Two rules, both on evidence that a gateway cannot forge:

- A journal that began before another one's token, and has no later token, is not the last.
- With the same release, batches whose bounds start over 26 hours before their estimate replace neither a night that its bounds confirm, nor a loud one.

The first alone leaves a gap, since a journal that the cloud has never seen looks new until the live one's next token, for up to a week. The second alone does not help the labels.
Ignoring one gateway's conflict on the sensor was rejected: sensors of 0.4.0 would stay exposed, and a restored disk needs it.

**Remaining.** Such an unseen journal can delay labels until that token, once for each conflict, and a sensor accepts one in 30 days. A withheld batch can fill a night that has no other.

**Tests.** `tests/field/test_abandoned_journals.py`.
