# A restarted node refused `alarms` until it had copied every record

**Found by** a fault test on separate machines.

**Symptom.** In a morning of 200,000 sensors, the restarted leader refused `alarms` for 170 s.

**Cause.** The list needs the peers' alarm events, but the node waited for its pass over all tables, and the records take longest.

**Options.** Answering from the node's own disk at once would show an old disk's alarms, although two other nodes have the right ones.

**Fix.** A node with a complete earlier copy answers `alarms` and their events, marked as not current, once its pass over a current peer has finished the events. It keeps pulling them. It still derives nothing, and refuses the evaluation and backups.

**Tests.** `test_a_restarted_node_answers_alarm_reads_during_a_long_copy` and `test_a_copying_node_lists_alarms_only_with_a_current_peers_events`.
