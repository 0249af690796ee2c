# Commands failed while only the followers' APIs were reachable

## Found

An independent test of the operator's commands noted it. With the leader's API port blocked, `status` was `healthy` and `pause`
timed out, for as long as that node led.

## Cause

Only the leader commits, and the cloud nodes cannot see that the operator does not reach it.

## Fix

After two passes over the nodes in which only followers accepted a connection, the client asks one to take over. That node starts
an ordinary ballot, and runs the command. A leader that accepts the connection is never replaced, since a slow or waiting command
would otherwise move the leadership back and forth. Forwarding the command was the other option, but the leader would have to
trust a second path for the operator's identity, and for 128 MiB of body.

At first a follower that reached fewer gateways than the leader refused, as an independent test showed. It now leads until the usual rule returns the leadership.

## Cost

One election, which restarts a release that is being computed. If the leader's port drops packets silently, the command first
waits for three connection timeouts.

## Test

`tests/cli/test_unreachable_leader.py`.
