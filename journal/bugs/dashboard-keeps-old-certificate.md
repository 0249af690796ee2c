# A running dashboard kept its expired certificate, and `status` did not wait

## Found

An independent test of the commands noticed both while reading the code.

## Cause

The dashboard's relay loaded the operator's files once. `status` asked each cloud node once, whatever `--timeout-s` said.

## Fix

The relay loads the files for each page. `status` tries until its timeout, like every other command.

## Cost

With every cloud node down, `status` takes 20 s unless `--timeout-s` is lower.

## Test

`test_running_dashboard_loads_a_renewed_certificate`, and the last step of the outage test in `tests/cli/test_operator_commands.py`.
