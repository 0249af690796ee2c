# A full disk gave the exit status of a bug or of a broken promise

## Found

An independent test of the clients got a traceback and status 70 from `predict` and `simulate` on a full disk. An independent
design review got status 1 from a gateway whose log was on its full disk.

## Cause

No status was assigned to `OSError`. Printing the message could itself raise, and so could the interpreter's final flush.

## Fix

The error numbers of a full or failing disk give status 4 and one line. A failed report no longer changes the status, and output
that cannot be written is discarded before the exit.

## Test

`test_full_disk_gives_its_exit_status_without_a_traceback` in `tests/cli/test_main.py`.
