# A sensor kept removed labels on batches that the leader lacked

**Found by** an independent test of restores, first under random load.

**Symptom.** Labels were imported after a backup, for nights after it. After `restore --after-disk-loss`, the sensor woke once before a gateway had replayed those nights.
It then kept the discarded labels for good and trained on them. `labels status` showed nothing pending, and importing `unknown` changed nothing.

**Cause.** A page covered only the batches that the leader had, and a sensor keeps its labels outside a page. The later batches then arrived without a label, which by design changes no cursor.
The same happened before the leader's first batch, and without a restore if a withdrawal met a new leader that lacked the labelled batches.

**Fix.** In a restored log, or while one of a sensor's ranges is withdrawn, its pages run from batch 0 to 65,536 batches beyond the leader's last one. A sensor retains no more than that after the checked batch.
The cursor hashes this choice, so a sensor that has the shorter page fetches once more. That also repairs those that a restore under 0.4.0 has left wrong, when their record is next derived.
The format and the sensors are unchanged.

**Options that lost.**

| Option | Why not |
|---|---|
| Hash the page's end | Every new batch would cost each labelled sensor a page |
| Always sign the long page | It costs up to 3 bytes per page in plain use |
| Let the last page clear all later labels on the sensor | Deployed sensors would keep the bug |
| Use the long page once a sensor has any `unknown` row | A withdrawal that the next import undoes would cost a page, which an existing test forbids |
| End the page at the highest batch number | It needs 2 more bytes, and a reader that loops over a run's batches would not finish |

**Cost.** Such a page has 3 more bytes, and one more if the leader lacks batch 0. Each labelled sensor fetches its labels once after the cluster's first restore.
A right label on a batch that the leader lacks is absent until that batch arrives, as it already was in a gap between batches.

**Limit.** Batches that a full archive (16,384) has dropped keep their labels, since the cloud no longer has their times.

**Tests.** `tests/field/test_removed_labels.py`.
