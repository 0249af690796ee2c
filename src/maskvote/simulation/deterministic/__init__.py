"""Seeded simulation of the production state machines on a simulated network, disk and clock.

A seed fixes a schedule of faults and commands, so any failure repeats exactly on the same commit.

    python -m maskvote.simulation.deterministic --count 2000   # on all cores; status 1 on a failure
    python -m maskvote.simulation.deterministic --seed 21      # one schedule, traced up to a violation

A cluster has 3 to 6 gateways, 5 to 9 sensors, a tiny network, random votes and rounds of 2 s. For 12
simulated seconds it gets up to 16 faults, half of them right after a protocol event. Then all are repaired,
slow or cut links between cloud nodes only after a commit, and it must converge. A schedule takes about 0.5
CPU seconds. `test_idle_schedules.py` runs the same faults after training has ended, and
`test_signal_schedules.py` does so with sensors that listen for the wake-up signal. `--duty-cycle` limits the
gateways, floods them with hellos, and checks P13 at each transmission. `--broadcast` broadcasts each round's
release among injected frames. `--stages` stages each round's release, and ends each stage at random.
`--upgrades` installs a next release on random nodes, removes it again, and finalizes it at any time.

- Process: kill, power loss, pause, reboot loop, slow worker.
- Disk: roll-back, wipe, full disk and damaged rows on any role; a log that is compacted to 2 or 5 entries.
- Network: one-way and partial partitions, resets, delays; slow links with large entries, and one cut link,
  between cloud nodes; a cut while a cloud node copies the reports; radio loss and duplication.
- Clock: drift, and wall clocks that step by up to a day.
- Dishonest device: forged versions and releases; a cloned sensor.
- Disaster: an override of gateways that later return; the loss of all cloud disks, and a restore of any
  earlier backup. If the restore names a refused gateway, the operator starts its new bundle.
- Operator: reads, backups, rollback, retrain, pause (also across a deadline), absent sensors, cohorts,
  labels, changes of sensors, gateways and keys; abandoned and repeated commands.
- Field: alarms that start and end.

Disk faults stay within the log's tolerance.

After every event the checker tests each promise but P5 and P7, which need real training, and P10 and P12. It
also checks that a cloud node has every saved report, that no nonce repeats, that Paxos's invariants hold, and
that no node raises an exception. For P1 it looks up every compacted version. For P3 it requires the votes
that were saved in a pause, and recomputes each round from its counted votes. `maskvote verify` shares these
invariants (`maskvote.simulation.invariants`).

A backup must have every batch that two cloud nodes had at its request, and after its restore every cloud node
must have the backup's batches.

Convergence means that a new round commits, devices have the latest version, release (P10) and labels, every
cloud node has the acknowledged reports and their alarms (P12), the servers' damaged rows are repaired, and
every acknowledged vote has an outcome. A vote needs none if no device can still report it, or its round's
entry is gone.

A sensor whose disk is lost or damaged is held to the version and release of its start marker. The marker's
file and its part in the airtime budget are not simulated.

`tests/simulation/deterministic/mutants.py` removes one guard at a time, such as a sync, a certificate check,
the read barrier or the repair. Tests require each removal to be caught, by random schedules or by a directed
scenario. `tests/consensus/` runs the log alone under denser faults, partitions and recoveries.
"""
