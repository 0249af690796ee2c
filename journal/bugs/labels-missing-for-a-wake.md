# A wake could end without the sensor's labels

**Found by** the independent checker's new deadline for labels, in two runs on one machine under faults.

**Symptom.** After `nodes replace` of its gateway, a sensor had no labels at all for one sleep. Another sensor missed an import at two wakes
in a row, although its gateway had received it. A sleep can last 12 h, and a vote in such a wake lacks those labels.

**Cause.** A sensor that finds a new gateway key drops its labels, but it asked for them again only at its next wake. And any change to a gateway's
roster, such as `sensors revoke`, made the gateway discard all labels and reload them page by page. Until the last page it served a part or nothing.

**Fix.** The sensor repeats its fetch in the same wake. The gateway serves its previous copy until the reload is complete.

**Cost.** One more exchange per sensor after a replacement, and a second copy of a gateway's labels in memory during a reload.

**Test.** `tests/field/test_label_continuity.py`.
