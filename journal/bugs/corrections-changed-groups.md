# Correcting a group closed a neighbor's live leak, or skipped its own alarms

**Found by** an independent test of daily dispatch, and the review of the model for one sensor's alarms.

**Symptom.** A verdict linked a closed alarm with one that had opened since, so a correction closed the new leak. A correction with an earlier repair
time took only an untouched member that had ended, and reported success. A late report that ended one alarm and started the next put both into one
group.

**Cause.** An alarm's links lasted until its latest action, not its closure. The members of the last closure were only a fallback. Two events of one
second counted as open together.

**Fix.** Links end at the visit's first closure. A command corrects the last closure whenever no member is open or taken up. Two alarms of one sensor
have no direct link.

**Cost.** Groups that such a link had merged split again.

**Test.** `tests/dispatch/test_closure_rules.py`.
