# Votes of a damaged round became `unknown` although a cloud node had its entry

**Found by** the fault simulation (seed 10502243), and reproduced on real processes by an independent test of the core.

**Symptom.** A round's entry was damaged or missing on two cloud nodes while the third was down. Sensors that declared a vote of that round
were told `unknown`. The third node returned and the entry was repaired, but the votes never got an outcome, and `votes` showed `none`.

**Cause.** The leader took the entry for lost once every *live* peer lacked it, and `unknown` is final for the gateway and the sensor.

**Fix.** While a cloud node is unreachable, the receipt omits such votes, so the gateway keeps them pending and repeats them.
They are `unknown` only if all three nodes lack the entry. A batch of only such votes gets no entry of its own.

**Rejected by reasoning.** Holding the whole batch, as during a repair, blocks all later outcomes of that gateway until the node returns.

**Cost.** Until then, that gateway's other outcomes can come one entry later. With 512 such votes at one gateway, they wait for the node too.
A sensor that collects 8 further pending votes meanwhile reports `unknown` locally; its gateway still logs the outcome.

**Test.** `test_vote_of_a_damaged_round_is_pending_until_the_third_cloud_node_returns`.
