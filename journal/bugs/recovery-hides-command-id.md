# Ctrl-C in a recovery named no command ID, and log lines no arguments

**Found by** an independent test of the operator's tools.

**Symptom.** An interrupted `restore --after-disk-loss` or `nodes override-quorum` printed nothing, and could commit afterwards. The
`command_committed` lines, from which an operator repeats lost commands, named neither the sensors nor the reason.

**Cause.** The recovery has its own retry loop, which did not catch the interrupt. The log line had only three fields of the audit record.

**Fix.** The loop reports an interrupt like a timeout, and the line has the whole record. A line can now hold up to 10,000 sensor IDs.

**Tests.** `test_interrupted_recovery_names_its_command_id`, `test_log_line_of_a_command_has_its_id_and_arguments`.
