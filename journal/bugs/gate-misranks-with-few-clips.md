# With few secret clips, the gate misranks a release and version 0

**Found by** an independent test of poisoning.

**Symptom.** With a tenth of the sensors labelled and 60 trusted clips, the gate withheld a release that was 9.9 points better than version 0, so the fleet lost 12.3.
It errs in the other direction too: with 44 or 60 trusted clips, it passed releases from [noise-padded votes](noise-padded-votes.md) that were up to 7.6 points below version 0.

**Cause.** The sampling error of the cross-entropy on 15 clips of each label is as large as these differences. On seed 1606, a release with a true gain of 8.8 points raised it by 0.055.
On seed 12, one with a true loss of 6.5 lowered it by 0.135. No limit is right for both.

## An attempt that was left out

We stored distilled releases, and compared decision rules on them offline. Most fleets had 10 or 15% of their sensors labelled and 32 to 150 trusted clips, on `builtin`, `field` and `independent_a`.
They had no attack, an uncovered material, `min_max`, `label_flip`, or either kind of noise padding. To get more harmful releases, some ran `label_flip` or `hide_leaks` against a weakened rule (`majority_harm_allowance=2.2`).
On 3,000 clips from other sites, a *good* release is over 1 point above version 0, and a *poisoned* one is attacked and over 1 point below.

On the tuning seeds we compared 63 statistics, and some means of them: the cross-entropy, the error count, and the error rate of two normal distributions that are fitted to the scores; each on the secret clips,
the shared ones or both; each unchanged or with one of six augmentations. The shared clips did not help, even when augmented.

The *normal estimate* was chosen before any other seed was scored. It averages that error rate over the secret clips and 4,000 augmentations of them on random materials.
It may exceed version 0's by 0.75 points, and the cross-entropy by 0.06. It applies with 10 to 39 secret clips of each label.

| Rule | Tuning seeds: good withheld, of 91 | Poisoned passed, of 24 | Seeds 1801 to 1912: good withheld, of 205 | Poisoned passed, of 81 | Mean gain of the deployed model, in those 364 runs |
|---|---|---|---|---|---|
| The cross-entropy must fall by 0.03 | 38 | 3 | 54 | 14 | 1.87 |
| It must not rise | 23 | 7 | 26 | 25 | 1.96 |
| **It may rise by 0.01** | 17 | 11 | 18 | 29 | 1.98 |
| By 0.03 | 8 | 15 | 9 | 38 | 1.97 |
| By 0.06 | 1 | 18 | 4 | 53 | 1.87 |
| The normal estimate | 8 | 9 | 21 | 26 | 2.02 |
| An oracle | 0 | 0 | 0 | 0 | 2.51 |

Its gain on the tuning seeds did not repeat. It withheld more good releases, one of them 9.9 points better than version 0, and passed one that was 5.9 points worse; the current rule decides both correctly.
On the seeds of the [documented grid](../../docs/reference/robustness.md#limits), 1601 to 1606 and 1701 to 1708, it withheld 2 of 97 good releases in place of 5, and passed that of seed 1606.
It would thus have improved the reported worst case, while both rules withhold 23 of all 302 good releases on unused seeds.

On tuning seeds it also gained nothing with 4 secret leaks. With 30 trusted leaks and 200 other clips, it passed 8 of 16 poisoned releases in place of 7: version 0 is then not trained on random materials, but the prior vote is.

## Other results of these runs

- The comparison with the unrounded version has the same weakness. On seed 1911 it withheld an attack-free release that was 21 points above version 0, because of 4 more errors in 30 clips.
  Seeds 1901 to 1912 had a version 0 without the regularization for few clips.
- With 30 trusted leaks and 200 other clips, noise-padded votes cost up to 13.5 points on 12 tuning seeds. On `field`, the gate measured a memorized share of 0.53 to 0.83 there, and so passed a release 5.7 points below version 0.
- Single runs differ from those that were first documented, also on the commit that documented them. The five that we reran repeated exactly. We did not trace the cause; [a position's last bit](noise-padded-votes.md) can change a verdict.

**End.** Such a release now [awaits approval](../release-gate.md#three-verdicts).
