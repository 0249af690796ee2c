# Votes that are padded with noise evade the defenses for few voters (open)

**Found by** an independent test of the aggregation rule.

**Symptom.** With 60 trusted clips, 20 of 30 voters sent random signs plus 7% of a harmful vote. The last version lost 4.0 to 10.3 points in three runs, and 3.0 to 4.7 to the noise alone.
On real processes the deployed model lost 3.7 to 7.8; the gate passed one of the three releases, which lost 6.1.

**Cause.** The harm allowance shrinks with a vote's mean square, and the noise counted as strength. It also hides that the votes are parallel. The optimizer normalizes the tally, so the small common part adds up.

**Partial fix.** A vote's strength is now also bounded by its energy in the trusted clips' basis, beyond what white noise has there. That stops white noise, but **not an attacker who adapts**:
one who draws a fifth of the noise from the span of its own clips' votes keeps the whole allowance. A random sum of such votes has the same share in the basis as an honest vote, so no limit separates them.

Mean accuracy of the last version, where 18 of 30 voters attack (`builtin/200/100/15/60`; version 0 has 80 to 82). The basis noise here is from the rule's own basis. The *rotated* attack adds 15% of the harmful vote,
made orthogonal to the gateways' benefit probe. Compare only within a block.

| Rule | No attack | No attack, uncovered material | White noise | Basis noise | Basis noise, rotated | False alarms of a reverse backdoor |
|---|---|---|---|---|---|---|
| *Seeds 1501 to 1504:* before | 87.5 | 77.3 | 82.4 | 82.7 | 78.8 | 38 |
| An oracle that drops the forged votes | | | 85.5 | | | |
| **Strength in the basis** | 87.4 | 77.4 | 85.5 | 82.7 | | |
| and only what other harmful votes share | 87.5 | 77.1 | 84.9 | 84.5, but 81.7 if 2% of the noise is common | | |
| and a prior of 10 votes | 87.8 | 77.1 | 85.2 | 82.3 | | |
| and reputations up to 36, weighed against the best fifth | 87.3 | 75.4 | | 82.5 | 80.1 | |
| and reputations up to 36, without an allowance | 87.2 | 75.8 | | 84.3 | 84.3 | 47 |
| and those with an allowance of 0.15, and trust times exp(-3 harm) | 87.1 | 76.5 | | 83.9 | 82.5 | 82 |
| No allowance, alone | 86.9 | 75.3 | | 84.7, with the common noise | | |
| *Seeds 1505 to 1512:* before | 87.9 | 79.0 | 81.0 | | 77.6 | 70 |
| **Strength in the basis** | 87.9 | 78.9 | 84.8 | | 77.6 | 71 |
| and trust times exp(-3 harm) | 87.5 | 78.7 | 85.3 | | 80.2 | 80 |

Each row that starts with "and" adds to the bold one. Only the variants that tolerate less harm resist the adapted attack. They gain up to 5.5 points there, but cost every fleet with few voters 0.3 to 0.7,
and up to 2 if a material is uncovered, and those that we tried against the reverse backdoor were worse. We left them out.

The fix does not help the other open cases that we reran, whose votes are not padded: `label_flip` and `min_max` on `builtin/200/60/10/60` changed by under 0.1, and their tests,
`test_slightly_harmful_majority...` and `test_attackers_who_own_every_leak_holder...` still fail.

**Checked by** an independent test of poisoning, on seeds 1701 to 1708 with the fix and without it. In 24 pairs of the three worst grid cases, the last version lost 3.15 points with it and 3.20 without.
In 16 pairs of two weak attacks, the gate withheld one release on each side. On seed 1606 it withholds two good releases only with the fix, but those verdicts are marginal: after a change of
one position's last bit, it withheld 4 of 8 releases with the fix and 2 of 8 without. On seeds 1801 to 1808, white noise costs the last version 3.1 points (worst 3.9), and basis noise 7.5 (10.2).

**Tests.** `test_white_noise_earns_a_weak_vote_no_harm_allowance`. `test_noise_padded_votes_of_most_voters_cost_at_most_3_points` is an expected failure with both kinds of noise:
attackers whose votes are removed still withhold most labelled clips.
