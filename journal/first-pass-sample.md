# The first pass is a sample of raw votes, and the cloud audits tallies against it

The experiments that this entry names changed code that has since been replaced. They run at f7e13b8 (0.1.0).

## Problem

The filter needs the direction in which a group of sensors pushes, before the round commits: in the prototype, a
rule that lagged one round lost up to 37 points. The prototype found it from four per-bit sums per gateway. That
has three faults, which I worked out before building anything:

- A per-bit sum is 3.6 kB at 8 bits, and a vote is 228 B. Four sums from 400 gateways are 5.8 MB on the path from
  deadline to commit, and they allow one step of subspace iteration per round.
- A lying gateway can send any sum. The prototype never tested that.
- A gateway must use the previous round's scale, because the fleet's median is known only after the second pass.

## Options

| First pass | Bytes into the cloud at 400 gateways | Accuracy on seeds 1 and 2: no attack | `hide_material+target2+s0.14` | `relabel_material+target2` |
|---|---|---|---|---|
| Per-bit sums, the prototype's sensor tier (`experiments/robustness/per_bit_sums.py`) | 5.8 MB, computed | 92.7, 92.4 | 91.3, 91.9 | 88.8, 92.4 |
| A secret random sample of about 1,500 votes | 0.41 MB, measured | 92.5, 92.3 | 92.3, 92.2 | 92.2, 92.4 |

The comparison is between whole rules. The sample is what makes the rest of the product's rule possible: several
iterations, a projection pursuit and exact medians within one round ([honest-groups.md](honest-groups.md)).

The sample has two costs. The cloud sees individual votes, all of them in a fleet of up to 1,024 voters. And the
probes are only as good as the sample, however large the fleet. To see the second cost at 1,000 sensors, I cut the
sample to 256 votes, a quarter of its size (seeds 1 and 2, an intermediate version of the rule):

| Points lost | Full sample | 256 votes |
|---|---|---|
| `adaptive+s0.25` | -0.7 | -0.3 |
| `hide_material+target2+s0.17` | -0.3 | 0.8 |
| `gateway_2+s0.3` | -0.1 | 0.0 |
| `gateway_2_both_passes+s0.3` | -0.3 | 1.4 |

A fleet of 200,000 has a sample of 1,024, which is more than the 640 votes of the measured runs. The sample's order
is keyed by a hash of the optimizer state, which no sensor holds; with a public order, sampled attackers would vote
honestly.

## Lying gateways

A gateway reports no weight. It reports each voter's quantized scores, and the cloud runs the same function on
them, so the most that it can claim is its roster. Its tally was still free. The district filter alone must allow
the spread of honest districts, and a weak forgery fits inside that spread.

The audit compares the tally with the mean of the votes that the same gateway revealed. The district's own
character cancels in that difference, so an unusual district pays nothing. On the placeholder network (seeds 1, 2):

| Points lost | Plain mean | District filter alone | With the audit |
|---|---|---|---|
| `gateway_2+s0.2` | 1.0 (dense votes) | 2.0, neither gateway listed | -0.3, both listed |
| `gateway_2+s0.4` | 5.2 (dense votes) | 0.1 | -0.7 |

My first audit had a hole, which an independent attempt found ([independent-attacks.md](independent-attacks.md)): it
judged a tally by whatever sample the gateway chose to send, so an empty sample meant no audit, and two gateways cost
3.4 points. The limit is now that of a full sample, and a district weighs no more than its sample supports.

A gateway can still forge its sample to match. It is then a district of attackers, which the `+whole` placement
measures.

## Mistakes on the way

- **Votes of different weight groups share no bit**, so their Gram matrix is block diagonal, and one fit over all of
  them would find components that live in one group. Each group has its own fit. The score history, which follows a
  sensor from group to group, aligns their signs and order.
- **64 shared rows of dither** gave sensors in one slot correlated noise. The filter saw colluders and kept 45% of the
  weight of identical honest votes. The vote now has 8,192 dither windows.
- **A fitted row's own noise returns to it** through the other rows' coefficients. With the history as the starting
  point, a chance score then confirmed itself, and a sensor of pure noise ended on the suspect list. Fitted rows
  scored 27% wider than unseen ones. Subtracting the Onsager term fixed that; it changed no accuracy figure.
- **Rows were not centered**, so a large common vote counted as each row's noise.
- In round 1 the turnout was guessed as a tenth of the fleet, so a 7,000-sensor district sent every vote: 383 s at
  20 kbit/s. The guess is now a half, and a district sends at most 1,024 votes.
