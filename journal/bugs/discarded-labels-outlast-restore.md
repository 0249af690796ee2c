# Labels that a restore discarded outlast the next wake

**Found by** an independent test of the sensors and gateways, twice on real processes.

**Symptom.** A backup had `no_leak` for one sensor and no label for another. Both then received `leak`, and `restore --after-disk-loss` discarded that import.
At the next wake, both voted with the discarded labels, although the second should have abstained. The reset arrived at the second wake, whose status made
`evaluate` count 72 leak clips instead of 36 others, until the third. `labels status` said throughout that all labels had arrived.

**Cause.** A gateway took a higher cursor for a partner's, and reset it only after an update that followed the sensor's fetch. Only then did it request the certificate
of a sensor without rows. `count_labels` and `evaluate` accepted any cursor from a row's entry on, also one that the log does not have.

**Fix.** A certificate states a sensor's latest entry at a log index. A cursor between the two is not in the log, so a gateway with a leader resets it at once. A lagging gateway's
certificate has a lower index than the cursor, and proves nothing. In a restored log, a gateway requests the certificates of its unlabelled sensors in advance.
A cursor that matches no row, compacted ones aside, confirms no label, and `evaluate` omits its sensor. No format changes.

**Rejected.** Requesting certificates only for the cursors that a gateway has seen would miss a restarted standby and a wiped gateway.

**Cost.** In a restored cluster, a gateway loads one certificate (80 bytes) per unlabelled sensor after each boot, restore or new cloud key, as it does for labelled ones.
With 1,000 sensors per gateway at 20 kbit/s, commands take 1.8 s instead of 0.3 s for 35 s. With 80,000 per gateway, 5 gateways keep the leader busy for about 40 s.
While it sorted the roster for each request, that lasted over 4 minutes, and commands took 0.44 s instead of 0.07 s.

**Limits.** A sensor that wakes before its gateway has loaded the restored log's labels is reset at its next wake. The cloud does not know of discarded labels whose delivery was never confirmed.

**Tests.** `tests/field/test_label_progress.py`, from `test_first_fetch_after_a_restore_resets_discarded_labels` and `test_cursor_of_discarded_labels_confirms_no_delivery` on.
