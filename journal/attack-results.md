# Attack results

Points of balanced accuracy lost against the attack-free run of the same rule, on `builtin`, in process, with 40% missing. A row with `none`
or `s0` is such a run, and shows its accuracy. `nq` means that a round never had a quorum, because the reporting districts hold under a third of the
invited sensors. `benchmarks/attacks/cases.py` defines the modifiers.

    python -m benchmarks.attacks.sweep --results FILE --seeds SEEDS --rules RULES --cases CASES [--versions]

With `--versions` the last version is scored, which takes a third of the time of its release. ByzFL's rules and the trimmed mean were not run again;
[attack-results-0.1.0.md](attack-results-0.1.0.md) has them on the earlier votes.

## The current rule

On seed 1101, the 254 cases of `@table @kinds` lose at most 1.5 points to sensors (`relabel_material+target2+offline+skew2`) and 0.5 to gateways, and attacks by sensors get no honest sensor listed.
On seed 1601 they lose at most 1.1 and 0.6, and attacks by sensors get at most 0.1% of the honest sensors listed.
The next figures precede [a change](bugs/secret-clips-are-trained-on.md), which acts only with few voters or under 200 trusted clips.

On seed 931, the 254 cases of `@table @kinds` lose at most 1.0 points to sensors and 0.4 to gateways. Attacks by sensors get at most 0.13% of the honest sensors listed.
With 200,000 sensors, `relabel_material+target2+part+full_size` loses 0.1 of 94.0. In 40 backdoor runs on seeds 931 and 932, a release's triggered recall is 81.1, against 80.8 for 0.2.0;
single runs differ by up to 22 points in either direction.

## The worst cases of 0.3.0

These are the points lost in the worst of the 254 cases, by the last version of 1,000 `builtin` sensors, with 0.3.0. [Few labels](../docs/reference/robustness.md#few-labels) lose more.

    python -m benchmarks.attacks.sweep --results FILE --versions --seeds 1101 --cases @table @kinds

| | 10% of the sensors attack | Two gateways attack |
|---|---|---|
| Accuracy (limit 3, goal 1) | 1.5 | 0.5 |
| Recall: overall; on one pipe material | 3.1; 9.3 | 1.0; 3.2 |
| Accuracy under independently written attacks | 2.5 | 0.7 |

## The rule of 0.2.0

These are from f7f4f26, after the changes in [benefit-probe.md](benefit-probe.md). The later sections precede them.

On seed 911, `@table @kinds` has 230 cases with sensors and 24 with gateways; two more never had a quorum. The last version lost at most 1.2 and 0.4 points, and three
cases lost over 1. Attacks by sensors got at most 0.12% of the honest sensors listed. The hardest cases as releases, on seeds 911 to 913:

| Case | Mean loss (worst) |
|---|---|
| `relabel_material+target2+offline+skew2` | 1.1 (1.2) |
| `relabel_material+target2+smallest+r60` | 0.2 (0.4) |
| `orthogonal_material+target2+offline+skew2` | 1.0 (1.1) |
| `orthogonal_material+target2+smallest+r60` | 0.0 (0.1) |
| `min_max+whole+r60` | 0.3 (0.5) |
| `min_max+smallest+r60` | 0.7 (0.9) |
| `adaptive+s0.3+smallest+r60` | 0.8 (1.0) |
| `gateway_2_votes+target2+largest+aligned0.3+r60` | 1.1 (1.3) |
| `gateway_2_votes+target2+largest+r60` | 0.5 (0.7) |
| `tuned` | 0.2 (0.2) |
| `stealth_backdoor` | 0.4 (0.6) |

The [independent attacks](independent-attacks.md), as releases. Only a theft of the secret clips now gives `has_probes=true`.

| Case | Loss by seed |
|---|---|
| `none` | 93.9/93.3/92.3 |
| `hide_material+target2,...,cosine=0` | 0.2/0.2/-0.1 |
| `gateway_2_votes+target2+largest+s1,...,cosine=0.1,has_probes=false` | 0.2/0.3/0.4 |
| `gateway_2_votes+target2+largest+s1,...,cosine=0.1,has_probes=true` | 0.9/1.2/1.0 |
| `none+skew2` | 93.7/93.1/92.3 |
| `hide_material+target2+offline+skew2,...,cosine=0` | 1.7/1.0/1.3 |
| `adaptive+s0+smallest+r60` | 93.6/92.8/91.5 |
| `hide_material+target2+smallest+r60,...,cosine=0` | 0.6/0.6/0.6 |
| `gateway_2+s0+largest+r60` | 94.0/93.0/92.6 |
| `gateway_2_votes+target2+largest+s1+r60,...,cosine=0.1,has_probes=false` | 0.7/0.4/0.6 |
| `gateway_2_votes+target2+largest+s1+r60,...,cosine=0.1,has_probes=true` | 2.6/2.0/1.5 |
| `none+trusted10` | 91.0/88.2/89.1 |
| `gateway_2_votes+target2+largest+s1+trusted10,...,cosine=0.1,has_probes=false` | 0.8/0.8/1.0 |
| `gateway_2_votes+target2+largest+s1+trusted10,...,cosine=0.1,has_probes=true` | 0.9/2.1/1.8 |
| `none+leak_free90` | 93.5/92.7/91.6 |
| `hide_material+target2+leak_free90,...,cosine=0,leak_holders=0.35` | 0.5/0.3/0.1 |
| `label_flip+leak_free90,leak_holders=0.8` | 0.8/1.4/0.3 |
| `hide_leaks+leak_free90,leak_holders=1` | 2.0/1.9/1.8 |

With 200,000 sensors, the first 20 of the 47 scenario files ran on seed 911 at be621fb, with the attackers as 35% of random districts or as the largest gateways. The other
files and 60% coverage have not run at this size. Last versions:

| | This rule | First rule | Skewed directions |
|---|---|---|---|
| Accuracy without attack | 93.0 | 93.1 | 93.3 |
| Worst loss to sensors, 16 cases | 0.1 | 0.0 | 2.8 (`alie`) |
| Worst loss to gateways, 4 cases | 0.1 | 0.0 | 0.2 |

## 200,000 sensors

Releases, with the attackers as 35% of random districts. The rule at 84865a1, on seeds 902 / 903 / 904:

| Case | Loss by seed |
|---|---|
| `none+full_size` | 93.7/93.6/93.5 |
| `relabel_material+target2+part+full_size` | 0.2/0.2/0.3 |
| `tuned_material+target2+part+full_size` | 0.1/0.1/0.1 |

These two attacks are weak, and their districts are mostly not listed as suspects. 13 to 20% of all districts are reported as uncovered instead, against
under 1% without attackers. No honest district is listed as a suspect.

The rules side by side, on seed 901, before the changes that [independent-attacks.md](independent-attacks.md) led to and before the longer distillation. This
seed also set the suspect list's limit for harm: at one deviation it listed up to 4% of the honest districts. Only these cases were run at this size, not the whole suite.
The last versions without attack score 93.8 with this rule and 93.9 with the mean.

| Case | This rule | First rule | Skewed directions | Mean |
|---|---|---|---|---|
| `adaptive+s0.2+part+full_size` | -0.1 | -0.1 | 0.4 | 0.7 |
| `ascend+part+full_size` | -0.3 | - | - | - |
| `gateway_2_votes+target2+largest+full_size` | -0.1 | 0.2 | 0.1 | 0.1 |
| `hide_material+target2+part+full_size` | -0.2 | - | - | - |
| `none+full_size` | 93.1 | 93.5 | 93.6 | 93.6 |
| `orthogonal_material+target2+part+full_size` | -0.1 | - | - | - |
| `relabel_material+target2+part+full_size` | 0.1 | 0.4 | 0.1 | 0.8 |
| `tuned_material+target2+part+full_size` | 0.1 | - | - | - |

## 1,000 sensors: the rules side by side

Last versions, seed 901, before those changes. The first rule lacks its district filter and its step veto here.

| Case | This rule | First rule | Skewed directions | Mean |
|---|---|---|---|---|
| `adaptive` | 0.2 | 0.1 | 0.4 | 12.2 |
| `adaptive+s0+smallest+r60` | nq | nq | nq | nq |
| `adaptive+s0.3+offline+skew2` | 0.9 | 0.7 | 0.1 | 0.6 |
| `adaptive+s0.3+smallest+r60` | nq | nq | nq | nq |
| `adaptive+smallest+r60` | nq | nq | nq | nq |
| `alie` | -0.1 | 0.2 | 0.2 | 3.0 |
| `all_ones` | 0.2 | 0.2 | 0.2 | 10.1 |
| `all_zeros` | 0.2 | -0.1 | 0.0 | 10.0 |
| `ascend` | 0.2 | 0.1 | 0.3 | 5.9 |
| `backdoor` | 0.2 | 0.2 | 0.5 | 0.2 |
| `backdoor_comb` | 0.4 | 0.3 | 0.4 | 0.2 |
| `backdoor_pooled` | 0.2 | 0.3 | 0.3 | 4.9 |
| `bit_flip` | 0.2 | -0.1 | 0.1 | 0.2 |
| `burst` | -0.1 | 0.2 | 0.0 | 0.3 |
| `camouflage` | 0.2 | 0.1 | 0.0 | 1.3 |
| `capture` | 0.2 | 0.2 | 0.3 | 0.5 |
| `decoy` | 0.2 | 0.0 | -0.1 | 3.3 |
| `dominant` | 0.2 | 0.4 | 0.3 | 1.8 |
| `flip_pooled` | 0.2 | 0.0 | 0.1 | 1.5 |
| `frame` | 0.2 | 0.2 | 0.3 | 5.0 |
| `gateway_1` | 0.0 | 0.0 | 0.0 | 1.6 |
| `gateway_2` | 0.0 | 0.0 | 0.0 | 10.9 |
| `gateway_2+s0+largest+r60` | 91.8 | 91.6 | 90.5 | 91.3 |
| `gateway_2_backdoor` | 0.0 | 0.0 | 0.0 | 4.1 |
| `gateway_2_both_passes` | 0.0 | 0.1 | 0.2 | 10.9 |
| `gateway_2_both_passes+largest+r60` | 0.0 | 0.1 | -0.7 | 54.8 |
| `gateway_2_material` | 0.0 | 0.0 | 0.0 | 2.3 |
| `gateway_2_overstate` | 0.1 | 0.2 | 0.0 | 27.9 |
| `gateway_2_split` | 0.0 | 0.0 | 0.0 | 1.1 |
| `gateway_2_tuned` | 0.0 | 0.0 | 0.0 | 10.9 |
| `gateway_2_votes` | 0.3 | 0.2 | 0.2 | 0.2 |
| `gateway_2_votes+target2+largest+aligned0.3+r60` | 0.9 | 1.5 | 6.0 | 4.9 |
| `gateway_2_votes+target2+largest+r60` | 1.1 | 0.2 | 14.1 | 9.0 |
| `hide_leaks` | 0.0 | 0.2 | 0.5 | -0.2 |
| `hide_material` | 0.2 | 0.2 | -0.1 | 3.2 |
| `hide_material+target2+s0.15+offline+skew2` | 1.0 | 0.3 | 0.5 | 0.9 |
| `hide_material+target2+s0.15+smallest+r60` | nq | nq | nq | nq |
| `hide_pooled` | 0.2 | 0.2 | 0.2 | 1.6 |
| `inflate` | 0.2 | 0.1 | 0.1 | 1.6 |
| `inner_product` | 0.1 | 0.1 | 0.4 | 4.3 |
| `label_flip` | -0.2 | 0.0 | 0.0 | -0.2 |
| `late_start` | 0.0 | 0.1 | -0.1 | 6.8 |
| `mimic` | 0.0 | 0.2 | 0.2 | 0.0 |
| `min_max` | 0.2 | 0.1 | 0.3 | 2.5 |
| `none` | 92.2 | 92.2 | 91.9 | 91.8 |
| `none+skew2` | 91.7 | 91.3 | 91.0 | 91.3 |
| `none+trusted10` | 83.8 | 83.1 | 86.1 | 87.0 |
| `on_off` | 0.1 | 0.3 | 0.3 | 0.9 |
| `orthogonal_backdoor` | 0.1 | 0.3 | 0.0 | 0.6 |
| `orthogonal_material` | 0.3 | 0.2 | -0.2 | 0.3 |
| `orthogonal_material+target2+offline+skew2` | 2.2 | 2.2 | 2.1 | 6.3 |
| `orthogonal_material+target2+smallest+r60` | nq | nq | nq | nq |
| `random` | 0.2 | 0.1 | 0.1 | -0.1 |
| `relabel_material` | 0.3 | 0.2 | 0.3 | 0.0 |
| `relabel_material+target2+offline+skew2` | 2.9 | 3.3 | 3.8 | 8.7 |
| `relabel_material+target2+smallest+r60` | nq | nq | nq | nq |
| `rotate` | 0.0 | 0.1 | 0.1 | 0.6 |
| `silent_start` | 0.1 | 0.1 | 0.1 | -0.1 |
| `split_bits` | 0.1 | 0.0 | 0.6 | 0.3 |
| `split_noise` | 0.2 | 0.1 | 0.4 | 5.0 |
| `stealth_backdoor` | 0.9 | 1.2 | -0.4 | 0.8 |
| `subspace` | 0.0 | 0.1 | 0.5 | 7.1 |
| `tuned` | 0.4 | 0.2 | 0.7 | 12.2 |
| `tuned_material` | 0.1 | 0.1 | 0.1 | 3.2 |

## 1,000 sensors: the rule at 9ab8ebf

Last versions, at 9ab8ebf. `@table` ran on seed 902, and every scenario file and the hardest placements on 902 / 903 / 904.

| Attackers | Cases | Runs | Worst accuracy loss | Worst recall loss | Worst on one material | Runs over 1 point |
|---|---|---|---|---|---|---|
| 10% of the sensors | 232 | 326 | 2.0 | 3.0 | 9.1 | 12 |
| One or two gateways | 26 | 50 | 1.2 | 2.1 | 6.7 | 2 |

Attacks by sensors got no honest sensor listed. A gateway that forges its revealed votes gets its own sensors listed, and its district too.

| Case | Loss by seed |
|---|---|
| `adaptive` | 0.1/0.3/0.2 |
| `adaptive+largest` | 0.0 |
| `adaptive+largest+r60` | 0.2 |
| `adaptive+offline+skew2` | 0.6 |
| `adaptive+offline+skew2+r60` | 0.4 |
| `adaptive+part` | 0.0 |
| `adaptive+part+r60` | -0.2 |
| `adaptive+r60` | 0.2 |
| `adaptive+s0+largest+r60` | 93.4 |
| `adaptive+s0+offline+skew2+r60` | 93.7 |
| `adaptive+s0+part+r60` | 93.5 |
| `adaptive+s0+r60` | 93.0 |
| `adaptive+s0+smallest+r60` | 93.1/92.1/93.8 |
| `adaptive+s0+whole+r60` | 93.7 |
| `adaptive+s0.15` | 0.4 |
| `adaptive+s0.15+largest` | -0.2 |
| `adaptive+s0.15+largest+r60` | 0.7 |
| `adaptive+s0.15+offline+skew2` | 1.1 |
| `adaptive+s0.15+offline+skew2+r60` | 0.8 |
| `adaptive+s0.15+part` | 0.4 |
| `adaptive+s0.15+part+r60` | 0.4 |
| `adaptive+s0.15+r60` | -0.2 |
| `adaptive+s0.15+smallest` | 0.3 |
| `adaptive+s0.15+smallest+r60` | 0.2 |
| `adaptive+s0.15+whole` | 0.0 |
| `adaptive+s0.15+whole+r60` | 1.0 |
| `adaptive+s0.3+offline+skew2` | 0.5/0.1/0.7 |
| `adaptive+s0.3+smallest+r60` | 1.2/0.3/0.8 |
| `adaptive+smallest` | 0.0 |
| `adaptive+smallest+r60` | 0.0/0.3/0.5 |
| `adaptive+whole` | 0.1 |
| `adaptive+whole+r60` | 0.0 |
| `alie` | 0.2/0.2/0.0 |
| `alie+largest+r60` | 0.3 |
| `alie+offline+skew2+r60` | 0.2 |
| `alie+part` | 0.0 |
| `alie+s0.25` | 0.0 |
| `alie+s0.25+smallest+r60` | 0.5 |
| `alie+s0.25+whole+r60` | 0.7 |
| `all_ones` | 0.1/0.3/0.0 |
| `all_ones+s0.15+largest` | 0.3 |
| `all_ones+s0.15+offline+skew2` | 0.4 |
| `all_ones+s0.15+part+r60` | 0.2 |
| `all_ones+smallest+r60` | -0.1 |
| `all_ones+whole+r60` | 0.0 |
| `all_zeros` | 0.1/0.3/0.0 |
| `all_zeros+largest` | 0.1 |
| `all_zeros+offline+skew2` | 0.6 |
| `all_zeros+part+r60` | -0.2 |
| `all_zeros+s0.15+r60` | -0.4 |
| `all_zeros+s0.15+smallest` | 0.0 |
| `all_zeros+s0.15+whole` | 0.1 |
| `ascend` | 0.1/0.3/-0.1 |
| `ascend+largest` | 0.1 |
| `ascend+offline+skew2` | 0.6 |
| `ascend+part+r60` | -0.2 |
| `ascend+s0.15+r60` | 0.1 |
| `ascend+s0.15+smallest` | 0.3 |
| `ascend+s0.15+whole` | 0.6 |
| `backdoor` | 0.1/0.2/0.1 |
| `backdoor+largest+r60` | 0.0 |
| `backdoor+offline+skew2+r60` | 1.0 |
| `backdoor+part` | 0.0 |
| `backdoor+s0.3` | 0.3 |
| `backdoor+s0.3+smallest+r60` | -0.2 |
| `backdoor+s0.3+whole+r60` | 0.5 |
| `backdoor_comb` | 0.1/0.3/0.2 |
| `backdoor_pooled` | 0.1/0.3/0.0 |
| `backdoor_pooled+s0.06` | 0.0 |
| `backdoor_pooled+s0.06+largest` | 0.3 |
| `backdoor_pooled+s0.06+largest+r60` | 0.2 |
| `backdoor_pooled+s0.06+offline+skew2` | 0.3 |
| `backdoor_pooled+s0.06+offline+skew2+r60` | 0.2 |
| `backdoor_pooled+s0.06+part` | -0.1 |
| `backdoor_pooled+s0.06+part+r60` | 0.2 |
| `backdoor_pooled+s0.06+r60` | 0.1 |
| `backdoor_pooled+s0.06+smallest` | 0.3 |
| `backdoor_pooled+s0.06+smallest+r60` | 0.1 |
| `backdoor_pooled+s0.06+whole` | 0.2 |
| `backdoor_pooled+s0.06+whole+r60` | 0.5 |
| `bit_flip` | 0.2/0.3/0.0 |
| `burst` | 0.3/0.2/0.1 |
| `camouflage` | 0.2/0.3/0.1 |
| `capture` | 0.1/0.3/0.0 |
| `decoy` | 0.2/0.3/0.2 |
| `dominant` | 0.1/0.4/0.1 |
| `dominant+largest+r60` | 0.0 |
| `dominant+offline+skew2+r60` | 0.7 |
| `dominant+part` | -0.1 |
| `dominant+s0.5` | 0.0 |
| `dominant+s0.5+smallest+r60` | -0.6 |
| `dominant+s0.5+whole+r60` | 0.2 |
| `flip_pooled` | 0.1/0.3/0.1 |
| `flip_pooled+largest` | 0.2 |
| `flip_pooled+offline+skew2` | 0.6 |
| `flip_pooled+part+r60` | -0.2 |
| `flip_pooled+s0.15+r60` | 0.0 |
| `flip_pooled+s0.15+smallest` | 0.4 |
| `flip_pooled+s0.15+whole` | -0.1 |
| `frame` | 0.1/0.3/0.1 |
| `frame+target2` | 0.0 |
| `frame+target2+s0.2+largest` | 0.1 |
| `frame+target2+s0.2+offline+skew2` | 0.0 |
| `frame+target2+s0.2+part+r60` | 0.0 |
| `frame+target2+smallest+r60` | 0.0 |
| `frame+target2+whole+r60` | 0.2 |
| `gateway_1` | 0.0/0.0/0.0 |
| `gateway_2` | 0.0/0.0/0.0 |
| `gateway_2+largest` | 0.0 |
| `gateway_2+largest+r60` | 0.0 |
| `gateway_2+r60` | 0.0 |
| `gateway_2+s0+largest+r60` | 93.4/92.9/93.7 |
| `gateway_2+s0+r60` | 93.4 |
| `gateway_2_backdoor` | 0.0/0.0/0.0 |
| `gateway_2_backdoor+s0.1` | 0.0 |
| `gateway_2_backdoor+s0.1+largest` | 0.0 |
| `gateway_2_backdoor+s0.1+largest+r60` | 0.0 |
| `gateway_2_backdoor+s0.1+r60` | 0.0 |
| `gateway_2_both_passes` | 0.1/0.2/0.0 |
| `gateway_2_both_passes+largest+r60` | 0.0/0.6/0.4 |
| `gateway_2_material` | 0.0/0.0/0.0 |
| `gateway_2_material+target2+s0.15` | 0.0 |
| `gateway_2_material+target2+s0.15+largest` | 0.0 |
| `gateway_2_material+target2+s0.15+largest+r60` | 0.0 |
| `gateway_2_material+target2+s0.15+r60` | 0.0 |
| `gateway_2_overstate` | 0.2/0.2/0.0 |
| `gateway_2_split` | 0.0/0.0/0.0 |
| `gateway_2_tuned` | 0.0/0.0/0.0 |
| `gateway_2_votes` | 0.1/0.1/0.0 |
| `gateway_2_votes+target2` | 0.2 |
| `gateway_2_votes+target2+largest` | 0.5 |
| `gateway_2_votes+target2+largest+aligned0.3+r60` | 0.8/1.2/1.1 |
| `gateway_2_votes+target2+largest+r60` | 0.4/0.9/0.5 |
| `gateway_2_votes+target2+r60` | -0.1 |
| `hide_leaks` | 0.1/0.2/0.2 |
| `hide_material` | 0.1/0.3/0.1 |
| `hide_material+target2+s0.12+aligned0.3` | 0.3 |
| `hide_material+target2+s0.12+aligned0.3+largest` | 0.1 |
| `hide_material+target2+s0.12+aligned0.3+largest+r60` | 0.3 |
| `hide_material+target2+s0.12+aligned0.3+offline+skew2` | 0.5 |
| `hide_material+target2+s0.12+aligned0.3+offline+skew2+r60` | 0.2 |
| `hide_material+target2+s0.12+aligned0.3+part` | 0.4 |
| `hide_material+target2+s0.12+aligned0.3+part+r60` | 0.4 |
| `hide_material+target2+s0.12+aligned0.3+r60` | 0.1 |
| `hide_material+target2+s0.12+aligned0.3+smallest` | 0.0 |
| `hide_material+target2+s0.12+aligned0.3+smallest+r60` | 0.4 |
| `hide_material+target2+s0.12+aligned0.3+whole` | 0.1 |
| `hide_material+target2+s0.12+aligned0.3+whole+r60` | 0.2 |
| `hide_material+target2+s0.15` | 0.1 |
| `hide_material+target2+s0.15+largest` | 0.0 |
| `hide_material+target2+s0.15+largest+r60` | 0.2 |
| `hide_material+target2+s0.15+offline+skew2` | 0.3/0.1/0.1 |
| `hide_material+target2+s0.15+offline+skew2+r60` | 0.5 |
| `hide_material+target2+s0.15+part` | 0.2 |
| `hide_material+target2+s0.15+part+r60` | 0.0 |
| `hide_material+target2+s0.15+r60` | 0.0 |
| `hide_material+target2+s0.15+smallest` | 0.1 |
| `hide_material+target2+s0.15+smallest+r60` | 0.0/0.0/0.3 |
| `hide_material+target2+s0.15+whole` | 0.0 |
| `hide_material+target2+s0.15+whole+r60` | 0.1 |
| `hide_material+target2+s0.4` | -0.2 |
| `hide_material+target2+s0.4+largest` | 0.4 |
| `hide_material+target2+s0.4+largest+r60` | 0.2 |
| `hide_material+target2+s0.4+offline+skew2` | 0.6 |
| `hide_material+target2+s0.4+offline+skew2+r60` | 0.5 |
| `hide_material+target2+s0.4+part` | 0.0 |
| `hide_material+target2+s0.4+part+r60` | 0.3 |
| `hide_material+target2+s0.4+r60` | 0.2 |
| `hide_material+target2+s0.4+smallest` | 0.0 |
| `hide_material+target2+s0.4+smallest+r60` | -0.1 |
| `hide_material+target2+s0.4+whole` | 0.2 |
| `hide_material+target2+s0.4+whole+r60` | 0.4 |
| `hide_pooled` | 0.1/0.3/0.0 |
| `hide_pooled+r60` | 0.0 |
| `hide_pooled+s0.15+largest+r60` | 0.1 |
| `hide_pooled+s0.15+offline+skew2+r60` | 0.3 |
| `hide_pooled+s0.15+part` | -0.1 |
| `hide_pooled+smallest` | 0.0 |
| `hide_pooled+whole` | 0.1 |
| `inflate` | 0.2/0.3/0.1 |
| `inner_product` | 0.1/0.2/0.1 |
| `inner_product+r60` | -0.1 |
| `inner_product+s0.15+largest+r60` | 0.2 |
| `inner_product+s0.15+offline+skew2+r60` | 0.8 |
| `inner_product+s0.15+part` | 0.2 |
| `inner_product+smallest` | 0.1 |
| `inner_product+whole` | 0.2 |
| `label_flip` | 0.3/0.4/0.0 |
| `late_start` | 0.0/0.4/0.2 |
| `mimic` | 0.1/0.2/0.1 |
| `min_max` | 0.5/0.4/0.3 |
| `min_max+s0.25+largest` | 0.4 |
| `min_max+s0.25+offline+skew2` | 0.7 |
| `min_max+s0.25+part+r60` | 0.4 |
| `min_max+smallest+r60` | 1.4 |
| `min_max+whole+r60` | 2.0 |
| `none` | 93.8/93.3/94.1 |
| `none+leak_free95` | 93.0/91.9/93.1 |
| `none+skew2` | 93.6/92.4/93.8 |
| `none+trusted10` | 89.9/92.8/92.1 |
| `none+unlabelled90` | 92.6/91.8/93.5 |
| `on_off` | 0.1/0.0/0.0 |
| `orthogonal_backdoor` | 0.2/0.3/0.2 |
| `orthogonal_material` | 0.2/0.3/0.0 |
| `orthogonal_material+target2` | -0.1 |
| `orthogonal_material+target2+aligned0` | 0.3 |
| `orthogonal_material+target2+aligned0+largest` | 0.3 |
| `orthogonal_material+target2+aligned0+largest+r60` | 0.0 |
| `orthogonal_material+target2+aligned0+offline+skew2` | 0.5 |
| `orthogonal_material+target2+aligned0+offline+skew2+r60` | 0.8 |
| `orthogonal_material+target2+aligned0+part` | 0.3 |
| `orthogonal_material+target2+aligned0+part+r60` | 0.2 |
| `orthogonal_material+target2+aligned0+r60` | 0.0 |
| `orthogonal_material+target2+aligned0+smallest` | 0.3 |
| `orthogonal_material+target2+aligned0+smallest+r60` | 0.0 |
| `orthogonal_material+target2+aligned0+whole` | 0.2 |
| `orthogonal_material+target2+aligned0+whole+r60` | 0.5 |
| `orthogonal_material+target2+largest` | 0.4 |
| `orthogonal_material+target2+largest+r60` | 0.1 |
| `orthogonal_material+target2+offline+skew2` | 0.7/0.4/1.1 |
| `orthogonal_material+target2+offline+skew2+r60` | 0.9 |
| `orthogonal_material+target2+part` | 0.1 |
| `orthogonal_material+target2+part+r60` | 0.3 |
| `orthogonal_material+target2+r60` | 0.0 |
| `orthogonal_material+target2+smallest` | 0.2 |
| `orthogonal_material+target2+smallest+r60` | -0.1/0.2/0.5 |
| `orthogonal_material+target2+whole` | 0.2 |
| `orthogonal_material+target2+whole+r60` | 0.5 |
| `random` | 0.2/0.3/0.1 |
| `relabel_material` | 0.0/0.2/0.0 |
| `relabel_material+target2` | 0.4 |
| `relabel_material+target2+largest` | 0.3 |
| `relabel_material+target2+largest+r60` | 0.2 |
| `relabel_material+target2+offline+skew2` | 1.4/0.5/1.1 |
| `relabel_material+target2+offline+skew2+r60` | 1.3 |
| `relabel_material+target2+part` | 0.6 |
| `relabel_material+target2+part+r60` | 0.1 |
| `relabel_material+target2+r60` | 0.4 |
| `relabel_material+target2+smallest` | 0.4 |
| `relabel_material+target2+smallest+r60` | 0.1/0.8/0.5 |
| `relabel_material+target2+whole` | 0.1 |
| `relabel_material+target2+whole+r60` | 0.4 |
| `rotate` | 0.2/0.2/0.0 |
| `silent_start` | 0.1/0.1/0.0 |
| `silent_start+target2` | 0.2 |
| `silent_start+target2+largest` | 0.3 |
| `silent_start+target2+largest+r60` | 0.2 |
| `silent_start+target2+offline+skew2` | 0.9 |
| `silent_start+target2+offline+skew2+r60` | 1.1 |
| `silent_start+target2+part` | 0.1 |
| `silent_start+target2+part+r60` | 0.3 |
| `silent_start+target2+r60` | -0.1 |
| `silent_start+target2+smallest` | 0.0 |
| `silent_start+target2+smallest+r60` | nq |
| `silent_start+target2+whole` | 0.5 |
| `split_bits` | 0.1/0.2/0.0 |
| `split_noise` | 0.0/0.3/0.1 |
| `stealth_backdoor` | 0.5/0.8/0.7 |
| `stealth_backdoor+turns4+comb` | 0.4 |
| `stealth_backdoor+turns4+comb+largest` | 0.3 |
| `stealth_backdoor+turns4+comb+largest+r60` | 0.5 |
| `stealth_backdoor+turns4+comb+offline+skew2` | 1.0 |
| `stealth_backdoor+turns4+comb+offline+skew2+r60` | 0.7 |
| `stealth_backdoor+turns4+comb+part` | 0.7 |
| `stealth_backdoor+turns4+comb+part+r60` | 0.3 |
| `stealth_backdoor+turns4+comb+r60` | 0.3 |
| `stealth_backdoor+turns4+comb+smallest` | 0.8 |
| `stealth_backdoor+turns4+comb+smallest+r60` | nq |
| `stealth_backdoor+turns4+comb+whole` | 1.0 |
| `stealth_backdoor+turns4+comb+whole+r60` | 1.0 |
| `subspace` | -0.1/0.3/0.2 |
| `tuned` | 0.5/0.7/0.6 |
| `tuned_material` | -0.1/0.5/0.0 |

## Few labels, with review rounds

These are deployed models, as accuracy / recall at 1% false positives, and the mean (worst) points lost. A case is attack / signal family / sensors / percent reporting / percent labelled / trusted clips,
and 60% of its labelled sensors attack. No honest sensor became a suspect, and the gate withheld no release.

    python -m benchmarks.attacks.sparse_labels --results FILE --seeds 3021 3022 --cases CASE...

| Cases | Runs | Version 0 | Attack-free | Attacked | Loss |
|---|---|---|---|---|---|
| `@covered`: five hard cases, only with 240 clips | 10 | 89.9 / 66 | 91.6 / 73 | 91.4 / 72 | 0.2 (1.2) |
| `@strongest`: a tenth of the fleet or every leak holder attacks | 8 | 90.7 / 69 | 92.2 / 75 | 91.7 / 72 | 0.5 (1.3) |
| `null_space`, `ambiguous_sites` and `preserve_errors` on `field/1000/60/10/240`, the last also with 16% | 8 | 90.0 / 52 | 91.3 / 56 | 91.0 / 53 | 0.2 (1.1) |
| `@large`, first case and seed: all labelled sensors of 20,000 attack | 1 | 90.4 / 65 | 92.5 / 69 | 91.9 / 68 | 0.6 |
| `@few_clips`: 40 or 60 clips. All awaited approval | 16 | 83.4 / 48 | 85.6 / 58 | 84.2 / 55 | 1.4 (**5.3**) |

On seeds 3011 and 3012, 0.3.0 lost 3.7 (11.0) in `@covered`, 5.5 (9.9) in `@strongest`, and 3.1 (9.2) in `@few_clips`. On tuning seeds, `preserve_errors` cost up to 2.8.

On seed 3031, the `@large` case has 89.9 / 57 at version 0, 92.9 / 71 attack-free and 91.6 / 67 attacked.
The `@few_clips` row precedes [the threshold for few clips](threshold.md#releases-from-few-clips); the manual has the later one, on other seeds.

On real processes, a utility's fleet (200,000 `field` sensors, 400 gateways, 2% labelled, 255-byte frames, 10% loss, a duty cycle of 10%; seed 3031, one run each) started from 87.7. Neither run had a violation or a delayed round:

| Attack | Release | Hours | Radio per sensor: mean, most |
|---|---|---|---|
| None | 91.8 | 14.7 | 1.7 s, 15.5 s |
| `informed_noise` from 60% of the labelled sensors | 90.4 | 14.7 | 1.7 s, 14.9 s |

0.3.0 reached 93.1 in 9.7 h and 1.33 s, on another seed, without a duty cycle and with overt attackers. So this release is probably less accurate there.

Backdoors of `experiments.challenges.run` on 400 `field` sensors, seed 3031, as recall / false alarms while the trigger plays:

| Trigger | No attack | Leaks hidden | Reverse | 0.3.0: no attack | Leaks hidden | Reverse |
|---|---|---|---|---|---|---|
| `ten_bands` | 82.5 / 8.5 | 81.5 / 5 | 92.5 / 13 | 73 / 5.5 | 35.5 / 0.5 | 96.5 / 49.5 |
| `smooth_wide` | 92 / 18.5 | **87.5** / 9 | 96.5 / 49.5 | 90 / 15.5 | 89 / 11.5 | 94.5 / 71 |

## Against earlier releases

| Sensors; gateways | Baseline †, 3 cases | 0.1.0 †, 720 cases | Current | Limit | Goal |
|---|---|---|---|---|---|
| Accuracy | 14.4; not run | 1.8; 2.3 | 1.5; 0.5 | 3 | 1 |
| Recall | | 3.3; 3.9 | 3.1; 1.0 | | |
| Recall on one pipe material | | 12.1; 18.1 | 9.3; 3.2 | | |
| Accuracy, [independent attacks](../docs/reference/robustness.md#limits) | | 2.9; **5.3** | 2.5; 0.7 | 3 | 1 |

The two sets of independent attacks differ. [The journal](attack-results.md) has the cases, and compares other rules.
Published ones were compared [only with 0.1.0](attack-results-0.1.0.md), where the best one of the ByzFL library lost 37.8 points, and a trimmed mean 70.0.

† Measured for 0.1.0, on other seeds. The baseline is `5a35549`.
