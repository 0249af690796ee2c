# A silent failure of the leader's gateway links blocked commands for 11 s

## Found

An independent check of the clients' history dropped the leader's packets to the gateways between deadlines. A code review had noted
that one gateway which trickles a frame has the same effect at any time.

## Cause

The watchdog ignored a pending leadership check, with which every read and command starts. Any byte from any gateway also restarted
its count.

## Fix

A pending check counts as waiting. A silence ends only once so many gateways were heard that the others are no quorum; otherwise
those can answer a ping at once.

## Cost

The same command now takes 1.4 s. A round that waits for a few slow reports may cause one needless ping of all gateways.

## Test

The last test of `tests/cloud/test_gateway_watchdog.py`.
