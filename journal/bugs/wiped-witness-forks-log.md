# One old cloud disk and one wiped gateway could fork the log

## Found

The model checker showed it, and the documents listed it as a tolerance of 0 of 5 gateways. A directed test now reproduces it: entry
2 is on two cloud nodes and three gateways; one of each loses it, the other holders are down, and the rest commit another entry 2.

## Cause

A gateway with an empty disk answered that it knew of no later entry and no higher ballot, and that answer counted.

## Fix

A witness that starts empty stores that it is blank, and says so in each answer. A quorum that needs a blank witness also needs all
three cloud nodes, one of which then holds any committed entry. The leader admits the witness after a leadership check that began
later, with its latest header. A new cluster's witnesses are all blank, so the rule starts with the first commit, whose header
admits them. A node that reaches both peers replaces a leader that needs the third and cannot reach it.

The first rule asked only that the admitted witnesses of a quorum intersect every other quorum: 2 of 4, or 161 of 400. spin found a
fork with four wipes, since two such sets need not intersect each other. Admission without the check also has a counterexample.

**An old gateway disk cannot be told from a current one.** A gateway that returns with a copy from before entry 2 has the same disk,
and sends the same messages, as one that was down during entry 2. If cloud-1 has an old disk too, the running nodes are in exactly
the state of a run without any disk fault in which entry 2 was never proposed, and in that run they must commit. Treating every
restart as a wipe would be safe, but after a power cut of all nodes no admitted witness would remain, and the log would need all
three cloud nodes. The tolerance for old or lying gateways therefore stays, and such a fork is [reported](fork-goes-unnoticed.md).

Three gaps in this fix were closed later: [a promise that a witness loses during phase 1](lost-promise-forks-log.md),
[the exception for a new cluster](old-node-starts-new-cluster.md), and
[recovery ballots that counted blank witnesses](recovery-counts-blank-witnesses.md).

## Cost

Availability, only while a cloud node is down: the log waits if fewer than 60% of the gateways are both up and admitted. Examples
are three of five wiped at once, one wiped while two are down, or a second gateway added to a cluster of one. Wipes one after
another cost nothing, and the third cloud node ends the wait even with an empty disk. 
An independent test replaced a gateway's key in that state, after which the lost cloud node could not be replaced. `nodes replace` and
`nodes add` then refused that. [A later fix](blank-witnesses-stop-log.md) removed most of this wait and that refusal. An admission takes one leadership check and
one sync. Four wipes among four witnesses exceeded the memory after 34 million states without a violation, so `spec/check` has three
witnesses for that case.

## Test

`tests/consensus/test_blank_witnesses.py`, the last test of `tests/consensus/test_random_faults.py`, and five cases of `spec/check`.
The old gateway disk has an expected failure in the first file.
