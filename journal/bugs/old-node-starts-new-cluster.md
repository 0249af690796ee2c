# A cloud node that had missed the first entry started a new cluster

## Found

An independent test stopped one cloud node before the first commit. Later a second one and the gateways lost their disks, and
those two committed another entry 1. Another test wiped all cloud disks and two of three gateways, and the nodes served the
genesis beside the intact gateway. The model had no new cluster; with one, spin shows the first case.

## Cause

Every witness of a new cluster is blank, so blank witnesses counted whenever the proposer had no entry. A witness that named an
entry after phase 1 was ignored.

## Fix

Two cloud nodes start a new cluster only if both have booted with empty disks, which is one more than the log tolerates in an old
cluster. They admit the witnesses at once by the ordinary leadership check, so they may restart before the first entry; the first
header's own admission is gone. A node without entries remembers any header that a witness has named, ends its ballot, and waits
for that entry or a restore. A restore takes a witness that knows only the genesis for blank.

The first version kept a node new for its whole boot, and an independent test forked the log with a node that was only cut off. A node now stops being new when it passes
its first read barrier.

Requiring all three cloud nodes for the first commit would be simpler, but a cluster could not start with two.

## Cost

If one of only two cloud nodes restarts in the milliseconds between their first ballot and the admission, the log waits for the
third, or for an override.

## Test

Three tests near the end of `tests/consensus/test_blank_witnesses.py`, and three cases of `spec/check`.
