# A backup through a pipe could not be restored

## Found

An independent test of the clients ran `backup /dev/stdout | gzip`. It exited with 0, and `restore` later reported a wrong
checksum. `download` had the same fault.

## Cause

Both commands printed their result line to standard output, after the file's bytes.

## Fix

If the output is the file behind descriptor 1, under any name, the result goes to standard error. A damaged backup of this kind
becomes valid when its last line, which starts with `Wrote a backup`, is cut off.

## Test

`tests/cli/test_pipes.py`.
