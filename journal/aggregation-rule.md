# One small rule at both tiers

Figures are balanced accuracy in percent on `builtin`, as the mean of tuning seeds 1 and 4 unless stated. Differences under 0.3 are
noise, and only rows of one table are comparable. `thin` is `+smallest+r60`: 60% of the gateways report, and the attackers cast about
a third of the votes. [attack-results.md](attack-results.md) has the final figures on unused seeds, and
[benefit-probe.md](benefit-probe.md) the later changes to the benefit, the drift's credit and what gateways know.

## Problem

The first rule ([trust-rule.md](trust-rule.md)) had 15 defenses and 188 constants, and districts got only one of its four tests. It kept
12 bytes per enrolled sensor, which crossed the log and the backhaul in every round. With sparse labels it listed 72% of the useful
sensors. In a cohort of a 200,000-sensor fleet nearly every voter is new, so most of that history was never read.

## Options

A prototype on 3-bit votes had favored a rule with 12 constants and neither histories nor trusted clips. It bounds the votes on the most
skewed directions among their principal components (`experiments/aggregation/skew_rule.py`). At 200,000 sensors it reached 94.1 without
and 93.6 under attack, against 93.4 and 91.5 for the first rule. The plain mean fell to 84.4 with independent cohorts, and to 89.1 with
one vote per invitation. Six chances to use an invitation gave 93.0, and two gave the 93.6. Bounding or spectrally filtering the district
sums, clipping components, hard rejection and averaging iterates had all failed. It had not met a thin fleet.

I expected to adopt it. The first comparison used 3-bit votes, 1,000 sensors and a 30% cohort for five rounds in a row:

| Rule | No attack | `adaptive` | Relabel | `adaptive`, thin | Relabel, thin | Uncorrelated, thin | Silent start, thin |
|---|---|---|---|---|---|---|---|
| Mean | 94.0 | 71.6 | 91.9 | 33.5 | 83.6 | 88.2 | 90.1 |
| First rule | 93.9 | 94.0 | 93.7 | 93.0 | 92.7 | 93.0 | 92.5 |
| Skewed directions | 93.7 | 82.9 | 92.6 | 31.7 | 82.4 | 81.1 | 81.5 |
| Leave-one-out ridge regression on clusters | 93.7 | 93.7 | 92.4 | 90.9 | 83.6 | 81.7 | 83.9 |
| The same with a reputation | 93.7 | 93.8 | 94.0 | 92.2 | 92.1 | 88.5 | 88.6 |
| The first rule's three tests, without strictness, recovery vote or veto | 93.8 | 94.1 | 93.7 | 93.0 | 90.7 | 91.7 | 91.5 |
| with projection in place of whitening | 93.8 | 93.9 | 93.7 | 93.0 | 90.4 | 92.3 | 91.8 |
| without any sensor history | 94.0 | 93.9 | 93.8 | 92.9 | 89.1 | 91.3 | 92.1 |
| **One reputation from benefit and drift, and uncentered outliers** | 93.9 | 94.0 | 94.0 | 92.8 | 92.1 | 92.8 | 91.7 |
| with positive reputation preferred | 93.9 | 94.0 | 94.0 | 93.0 | 92.2 | 92.6 | 91.7 |
| that, without the followers' term in the drift | 93.7 | 94.0 | 93.8 | 93.1 | 91.4 | 92.6 | 92.3 |
| that, with a basis of 128 and not 48 | 93.9 | 93.7 | 94.0 | 92.8 | 92.3 | 92.7 | 92.6 |

Both rules without trusted clips do worse than no defense in a thin fleet. The most skewed group is then the few honest victims, who push
back hardest: the skewness rule left them 49% of their weight, and the attackers 86%. Nothing in the votes says which side is right.

With every voter new, as in a large fleet (400 votes for 100 rounds, seed 1), the skewness rule was no better than the three tests:

| Rule | No attack | `adaptive` | at strength 0.2 | Hide a material, 0.2 | Uncorrelated | Relabel |
|---|---|---|---|---|---|---|
| Mean | 93.7 | 73.0 | 93.3 | 92.6 | 92.6 | 92.9 |
| First rule | 93.8 | 93.6 | 93.1 | 93.1 | 93.3 | 92.9 |
| Skewed directions | 93.5 | 93.1 | 93.3 | 93.5 | 93.1 | 93.4 |
| The three tests | 93.5 | 93.5 | 93.4 | 93.5 | 93.6 | 93.7 |

The product therefore keeps the smallest form of the first rule. The only history is one number for each of the last 2,048 voters and each
district. The cloud sends it with the probes, for revealed votes only.

## An uncovered material cost 9 points

My fleet with trusted clips from a third of the districts happened to cover every material, and hid this fault. `+trusted10` takes them
from two districts. One-bit votes from here on:

| Change | `+trusted10`, no attack | Points lost: relabel, thin | Relabel where the victims are rarely online |
|---|---|---|---|
| Mean | 92.8 | 8.6 | |
| The rule above | 83.5 | 1.1 | |
| Only a positive drift counts | 83.9 | 0.9 | |
| No drift | 92.1 | | |
| A fixed floor of 0.55 on the trust | 91.9 | about 5 | |
| A floor of participation to the power 3; to the power 5 | 92.1; 91.6 | 1.5; 1.5 | |
| To the power 4, at most 0.5 | 91.7 | 0.7 | 3.9 |
| and lowered exponentially by each vote's harm | 91.1 | | 0.9 |
| and lowered by the mean harm of the drift's followers | 90.2 | | 1.3 |
| **and lifted for a vote whose harm is 1 to 2 deviations** | 92.2 | | 1.2 |
| the same without a district reputation | 92.5 | | 1.8 |

From the fourth row on the cohort was 130 and not 210, and the mean got 92.5. Honest votes on an unknown material lie outside the basis and
repeat, which is exactly a drift, and the most informative ones lost the most weight. The size of the trusted vote, which the first rule used
as its alarm, does not separate them from an attack: it was 1.1 to 1.3 in both. The benefit of the drift's followers does, at -0.6 against -2.3.
The price is that a weak attack that spares the trusted clips keeps half of its weight while most of the fleet reports.

Centering the benefit on its clipped mean, which the first rule needed, gained nothing (0.7 with and without). It also let sensors that copy
the trusted vote halve the weight of all others, so the center is the median.

## Lying gateways and late votes

A default cohort is smaller than the sample, so the cloud sees every vote and a forged tally has no effect at all. The sample is now a keyed
hash of the sensor's index, which the cloud can check; the gateway no longer chooses it. The same mechanism audits votes that arrive after an early
first pass: the tally reveals them, and the cloud fits again. An unaudited early pass had cost 0.3 under attack in simulation; this one gives
the same bits as a late pass.

A forgery within the audit's limit first got through in about every other round. Removing the district also removed it from the drift, which
then decayed. The drift now takes the tallies before the district tier.

## Strata

A stratum's center and scale come from its own votes, with all others counted as 10 votes. The unconfirmed stratum cannot have its own:
when labels come through the cloud its honest sensors abstain, so its voters may all be attackers. It has the fleet's calibration, and a weight
that falls with the square of its response rate.

## Suspects

| Group, seed 1 | District's mean drift | Mean benefit | Deviation, median and 99th percentile |
|---|---|---|---|
| Honest, covered | -1.6 to 0.5 | -0.6 to 0.9 | 1.4, 3 |
| Honest, uncovered material | 0.3 to 2.2 | -0.5 to 0.2 | 2 to 4, 8 |
| Honest, 95% without a leak | -0.4 to 0.7 | -0.4 to 0.2 | 1.4, 11 |
| Whole districts that relabel a material or plant a backdoor | 1.0 to 2.8 | -0.5 to 0.3 | 2 to 4, 6 |
| Whole districts that flip labels | -1.9 to -1.4 | -2.3 to -1.5 | 3, 7 |

The second and fourth rows overlap, so the report for both asks for trusted clips from that district. Those clips then either confirm the
votes or turn them into harm. Listing sensors from a deviation of 8 named 1.3% of the honest ones in the third row. A limit of 12 missed the
example's tampered sensors (11.8 to 14.8), so 8 applies inside a listed district and 12 outside.

## Gaps that independent attacks found

[independent-attacks.md](independent-attacks.md) describes the attacks. Figures are the last version's accuracy on seed 1, or on seeds 1 and 4.

| Gap | Change | Without | With |
|---|---|---|---|
| 80% of the leak holders flip labels, and so set their stratum's center | The benefit's center is at least 0 | 84.5 | 91.9 |
| | Not kept: at least the fleet's center and gain | | 91.6 |
| The two largest gateways forge votes inside the basis | A district's weight falls toward 5% or the median, by at most half | 91.8, 91.5 | 92.6, 93.1 |
| Thin: sensors offset their harm by opposing the drift | The credit for that peaks at 1 deviation | 91.2, 91.3 | 91.7, 92.7 |
| Those gateways, with 60% reporting, vote orthogonally to the benefit probe | They do not receive it while every vote is revealed | 89.2, 82.4 | 91.1, 90.2 |

The third and fourth changes were measured with the first two in place. The weight limit alone helps attackers in small districts, by 0.8 over four
seeds, which the third change wins back. Without attackers the changes cost under 0.2, but 0.5 to 1.3 with `+trusted10` (five seeds).

Nothing stopped gateways that know the probe while 60% report (83.3, 77.4 with the first change alone):

| Attempt | Accuracy |
|---|---|
| Benefit centered at 0, drift at 0 or more | 84.6, 77.9 |
| Weight limit after the trust function; before the calibration (kept) | 89.2, 82.4; 89.9, 84.1 |
| The kept limit and those centers; with the peaked drift credit | 89.8, 85.1; 90.2, 85.1 |
| Those centers, and weights lowered to a third | 90.7, 88.3 |

## Earlier experiments

`experiments/robustness/`, the first `experiments/challenges/` and `experiments/leaked_credit_direction.py`, which earlier entries cite, patched the first
rule's internals. They run at f7e13b8. `experiments/aggregation/first_rule/` is that rule's filter on today's votes.
