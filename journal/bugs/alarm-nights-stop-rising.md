# An alarm's `NIGHTS` stopped at 91

**Found by** an independent test of daily work.

**Cause.** The count was that of the retained nights, and a record keeps 91 days.

**Options.** A counter in the summary would differ on a node that has lost its disk. The days since the start would count nights without clips. The record's archive has the times of 16,384 older batches, on every node and in backups.

**Fix.** For an open alarm that is over a week old, the analysis also lists the nights of the archived batches. The archive has only each batch's bounds, so their middle gives its night, and an imported batch or one without a score counts too.

**Cost.** Those sensors' derivations decode their archive, as labelled ones already did.

**Test.** `test_an_alarm_counts_its_nights_beyond_the_retained_ones`.
