# One corrupted TLS record crashed a cloud node

## Found

An independent design review flipped bits on the links between cloud nodes. A node exited with status 70 when one read held an
intact message that it answered at once, and then a corrupted record.

## Cause

After the failed read, OpenSSL refuses to write. The server transport raised that error from `write`, although its callers assume
that sending never raises. Inside `Host.flush`, any such exception also discarded the remaining outputs, among them callbacks that
other components wait for.

## Fix

A failed write aborts the connection, as a socket error does. `Host.flush` runs all outputs and then raises the first exception;
only a storage error ends it early, since the node then stops.

## Test

`test_reply_to_a_message_before_a_corrupted_record_only_ends_the_session` in `tests/runtime/test_links.py`, and
`tests/runtime/test_host.py`.
