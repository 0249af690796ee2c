# Labels miss a wake after a restart or a restore

**Found by** the independent record of clients on [separate machines](../multi-machine.md#release-05-results). **It is open.**

**Symptom.** All servers lost power 10 s after an import. Ten sensors woke within 8 s of the restart, got an answer without their labels, and had them 8 to 46 s later.
An earlier run had 89 such wakes within 65 s of a restore. No label was lost, but a real sensor can sleep for 12 h, and votes with its old labels until then.

**Cause.** A gateway keeps label pages only in memory, and a new leader derives and signs all of them again. The restarted gateways served for 6 s before they had every page.
A restore adds a second cause: the leader signs a page that withdraws discarded labels only once a contact shows that the sensor holds them, so the wake that brings this contact cannot deliver it.
Six runs on one machine lost all cloud disks. One had two such wakes, 15 s after the restore, and another had six that came before the new leader's pages.

**Wrong guess.** The first run's delay was ascribed to the gateways' replay of reports. The second run showed the same delay before any restore.

**Options.** None was built.

| Option | Cost |
|---|---|
| Store the pages at the gateway | A new table, which must be repaired and migrated. An old disk would serve outdated pages |
| Serve no sensor until the pages are complete | Signing them takes minutes in a large fleet, in which no vote or report would be taken |
| Shorten the sleeps until the pages are complete | After a restart, all sensors of a district would wake again, which the duty cycle's plan does not allow for |

**Test.** `test_a_restarted_gateway_has_the_labels_when_it_starts_to_serve` is expected to fail. No test shows the second cause.
