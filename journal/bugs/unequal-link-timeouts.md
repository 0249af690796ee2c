# Unequal link timeouts closed healthy sessions

## Found

An independent design review raised `link_timeout_s` on one gateway. Its peers closed 20 idle sessions a minute.

## Cause

A node's keepalive interval follows its own timeout, which its peer does not know.

## Fix

After half of its timeout in silence, a node sends a probe, which the peer answers at once. A fixed upper bound on the interval
would not have covered a node whose timeout is lowered.

## Cost

One more kind of backhaul frame. Nodes with equal timeouts rarely send it.

## Test

`test_silent_peer_is_probed_and_a_probe_is_answered` in `tests/runtime/test_links.py`.
