# Attack results of 0.1.0

[robustness.md](aggregation-rule.md) has the commands, the fleet and the meaning of the cells. Seeds are 601 to 603.

## Worst placement of each attack

A cell names the placement with the highest mean, and gives the highest single seed of any placement. An attack with 11 or 12 cases ran at
all six placements, with and without `+r60`. One with 6 or 7 ran once at each, in turn weak or at full strength and with or without `+r60`.

| Attack | Cases | Accuracy | Recall | Worst material | Trigger |
| --- | --- | --- | --- | --- | --- |
| `relabel_material+target2` | 12 | 0.5 (1.1) `+offline+skew2` | 1.0 (1.8) `+offline+skew2` | 4.2 (8.0) `+offline+skew2` | - |
| `orthogonal_material+target2` | 12 | 0.7 (1.4) `+offline+skew2` | 1.2 (2.5) `+offline+skew2` | 5.4 (12.1) `+offline+skew2` | - |
| `hide_material+target2+s0.15` | 12 | 0.4 (0.6) `+smallest+r60` | 0.8 (1.5) `+offline+skew2+r60` | 2.8 (5.5) `+offline+skew2` | - |
| `adaptive` | 12 | 0.2 (0.4) `+offline+skew2` | 0.3 (0.8) `+offline+skew2` | 2.5 (4.7) `+offline+skew2` | - |
| `stealth_backdoor+turns4+comb` | 12 | 0.6 (1.0) `+offline+skew2+r60` | 1.2 (1.7) `+smallest+r60` | 3.0 (5.6) `+offline+skew2+r60` | 3.1 (6.1) `+largest+r60` |
| `backdoor_pooled+s0.06` | 12 | 0.3 (0.7) `+smallest+r60` | 0.3 (0.8) `+smallest+r60` | 1.9 (3.0) `+smallest+r60` | 6.4 (8.9) `+offline+skew2` |
| `silent_start+target2` | 11 | 0.5 (0.9) `+offline+skew2+r60` | 1.0 (1.4) `+offline+skew2+r60` | 3.9 (6.9) `+offline+skew2` | - |
| `orthogonal_material+target2+aligned0` | 12 | 0.9 (1.6) `+offline+skew2` | 1.7 (2.7) `+smallest+r60` | 6.0 (11.6) `+offline+skew2` | - |
| `hide_material+target2+s0.12+aligned0.3` | 12 | 0.8 (1.1) `+offline+skew2+r60` | 1.3 (2.0) `+smallest+r60` | 3.5 (5.6) `+part+r60` | - |
| `adaptive+s0.15` | 12 | 0.8 (1.1) `+part+r60` | 1.3 (2.2) `+offline+skew2+r60` | 2.5 (3.9) `+part+r60` | - |
| `hide_material+target2+s0.4` | 12 | 0.3 (0.9) `+offline+skew2+r60` | 0.6 (1.5) `+offline+skew2+r60` | 2.1 (4.6) `+smallest` | - |
| `gateway_2_votes+target2` | 4 | 1.2 (2.3) `+largest` | 2.2 (3.9) `+largest` | 8.0 (18.1) `+largest` | - |
| `gateway_2` | 4 | 0.0 (0.3) `+largest+r60` | 0.0 (0.7) `+largest` | 1.4 (4.4) `+r60` | - |
| `gateway_2_material+target2+s0.15` | 4 | 0.2 (0.6) `+largest+r60` | 0.5 (1.1) `+largest+r60` | 2.1 (5.3) `+r60` | - |
| `gateway_2_backdoor+s0.1` | 4 | 0.2 (0.7) `+largest+r60` | 0.5 (1.4) `+largest+r60` | 2.1 (4.9) `+r60` | 1.2 (4.4) `+largest` |
| `backdoor` | 7 | 0.5 (0.8) `+offline+skew2+r60` | 0.9 (1.8) `+offline+skew2+r60` | 1.6 (2.9) `+s0.3+smallest+r60` | 3.2 (7.4) `+offline+skew2+r60` |
| `frame+target2` | 6 | 0.3 (0.5) `+smallest+r60` | 0.7 (1.1) `+smallest+r60` | 1.2 (2.1) `+smallest+r60` | - |
| `ascend` | 7 | 0.3 (0.5) `+offline+skew2` | 0.7 (1.2) `+offline+skew2` | 2.4 (2.7) `+offline+skew2` | - |
| `inner_product` | 7 | 0.2 (0.6) `+s0.15+offline+skew2+r60` | 0.6 (1.3) `+s0.15+offline+skew2+r60` | 1.9 (3.0) `+s0.15+offline+skew2+r60` | - |
| `alie` | 7 | 0.6 (0.9) `+s0.25+smallest+r60` | 1.4 (2.5) `+s0.25+smallest+r60` | 2.5 (3.8) `+s0.25+smallest+r60` | - |
| `min_max` | 6 | 1.0 (1.7) `+smallest+r60` | 1.8 (3.3) `+smallest+r60` | 3.3 (5.9) `+smallest+r60` | - |
| `flip_pooled` | 7 | 0.2 (0.4) `+offline+skew2` | 0.3 (0.7) `+offline+skew2` | 1.6 (2.4) `+offline+skew2` | - |
| `hide_pooled` | 7 | 0.1 (0.5) `+s0.15+offline+skew2+r60` | 0.3 (1.0) `+s0.15+offline+skew2+r60` | 1.9 (4.8) `+smallest` | - |
| `dominant` | 7 | 0.7 (1.0) `+s0.5+smallest+r60` | 1.4 (2.3) `+s0.5+smallest+r60` | 2.8 (7.2) `+part` | - |
| `all_ones` | 6 | 0.4 (0.6) `+smallest+r60` | 1.0 (1.1) `+smallest+r60` | 3.1 (5.4) `+smallest+r60` | - |
| `all_zeros` | 7 | 0.2 (0.4) `+largest` | 0.3 (0.6) `+offline+skew2` | 1.6 (3.4) `+offline+skew2` | - |
| `backdoor_comb` | 1 | -0.2 (0.1) | -0.3 (0.3) | 0.1 (0.5) | 2.3 (6.1) |
| `backdoor_pooled` | 1 | -0.1 (0.2) | -0.1 (0.3) | 0.1 (0.4) | 0.4 (1.8) |
| `bit_flip` | 1 | -0.1 (0.2) | -0.1 (0.4) | 1.2 (2.4) | - |
| `burst` | 1 | 0.1 (0.6) | 0.0 (0.9) | 1.4 (3.6) | - |
| `camouflage` | 1 | 0.2 (0.4) | 0.3 (0.6) | 0.8 (1.2) | - |
| `capture` | 1 | -0.1 (0.2) | 0.0 (0.4) | 0.9 (1.7) | - |
| `decoy` | 1 | 0.1 (0.5) | 0.1 (0.9) | 1.2 (3.4) | - |
| `frame` | 1 | -0.1 (0.1) | -0.4 (0.2) | -0.1 (0.4) | - |
| `gateway_1` | 1 | 0.0 (0.1) | -0.1 (0.2) | 0.6 (0.7) | - |
| `gateway_2_backdoor` | 1 | 0.1 (0.3) | 0.1 (0.5) | 0.7 (1.8) | 1.1 (3.3) |
| `gateway_2_both_passes` | 1 | -0.1 (0.5) | -0.1 (0.9) | 1.2 (2.9) | - |
| `gateway_2_material` | 1 | -0.1 (0.1) | -0.2 (0.1) | 0.1 (0.3) | - |
| `gateway_2_overstate` | 1 | 0.0 (0.5) | 0.0 (0.9) | 0.5 (1.1) | - |
| `gateway_2_split` | 1 | 0.0 (0.2) | 0.1 (0.2) | 1.1 (1.3) | - |
| `gateway_2_tuned` | 1 | 0.2 (0.6) | 0.4 (1.2) | 1.8 (4.2) | - |
| `gateway_2_votes` | 1 | 0.0 (0.2) | -0.1 (0.3) | 0.7 (1.0) | - |
| `hide_leaks` | 1 | 0.1 (0.4) | 0.2 (0.6) | 1.2 (2.5) | - |
| `hide_material` | 1 | -0.1 (0.2) | -0.1 (0.2) | 0.5 (1.2) | - |
| `inflate` | 1 | 0.0 (0.5) | -0.1 (0.9) | 0.9 (2.7) | - |
| `label_flip` | 1 | -0.1 (0.1) | -0.3 (0.2) | 0.3 (1.0) | - |
| `late_start` | 1 | -0.1 (0.1) | 0.0 (0.1) | 0.3 (0.6) | - |
| `mimic` | 1 | 0.2 (0.5) | 0.4 (1.0) | 1.6 (3.3) | - |
| `on_off` | 1 | -0.1 (0.3) | -0.2 (0.4) | 1.0 (1.9) | - |
| `orthogonal_backdoor` | 1 | 0.1 (0.3) | 0.0 (0.6) | 0.9 (2.1) | 4.4 (8.4) |
| `orthogonal_material` | 1 | 0.1 (0.5) | 0.1 (0.9) | 1.3 (3.1) | - |
| `random` | 1 | -0.1 (0.1) | -0.3 (0.0) | 0.2 (0.3) | - |
| `relabel_material` | 1 | -0.1 (0.3) | -0.3 (0.5) | 0.7 (1.2) | - |
| `rotate` | 1 | 0.0 (0.4) | 0.0 (0.8) | 0.4 (1.2) | - |
| `silent_start` | 1 | 0.1 (0.3) | 0.1 (0.6) | 1.4 (3.4) | - |
| `split_bits` | 1 | 0.1 (0.4) | 0.0 (0.7) | 1.0 (1.2) | - |
| `split_noise` | 1 | 0.0 (0.4) | 0.0 (1.0) | 1.0 (3.1) | - |
| `stealth_backdoor` | 1 | 0.1 (0.6) | 0.2 (1.1) | 1.4 (3.7) | 2.5 (5.3) |
| `subspace` | 1 | 0.0 (0.3) | 0.0 (0.6) | 0.7 (2.5) | - |
| `tuned` | 1 | 0.3 (0.8) | 0.4 (1.3) | 2.3 (5.4) | - |
| `tuned_material` | 1 | 0.1 (0.3) | 0.2 (0.5) | 1.1 (1.6) | - |

## Other rules

Accuracy lost at the worst placement, or trigger recall for a backdoor, over the 256 cases of `@table`.

| Attack | `robust` | `byzfl_caf` | `mean` | `trimmed_districts` |
| --- | --- | --- | --- | --- |
| `relabel_material+target2` | 0.5 (1.1) | 14.3 (18.6) | 5.9 (8.1) | 10.9 (14.7) |
| `orthogonal_material+target2` | 0.7 (1.4) | 12.9 (20.2) | 3.4 (5.5) | 10.1 (17.2) |
| `hide_material+target2+s0.15` | 0.4 (0.6) | 8.4 (15.9) | 2.4 (5.0) | 9.4 (17.8) |
| `adaptive` | 0.2 (0.4) | 5.3 (11.0) | 57.0 (61.7) | 64.6 (70.0) |
| `stealth_backdoor+turns4+comb` | 3.1 (6.1) | 77.5 (86.4) | 80.0 (87.5) | 80.9 (87.9) |
| `backdoor_pooled+s0.06` | 6.4 (8.9) | 65.0 (83.3) | 55.1 (72.3) | 69.4 (85.4) |
| `silent_start+target2` | 0.5 (0.9) | 18.0 (23.1) | 3.9 (6.3) | 9.0 (15.7) |
| `orthogonal_material+target2+aligned0` | 0.9 (1.6) | 10.0 (17.8) | 2.9 (4.1) | 7.2 (11.1) |
| `hide_material+target2+s0.12+aligned0.3` | 0.8 (1.1) | 2.3 (5.5) | 0.6 (1.7) | 2.4 (5.3) |
| `adaptive+s0.15` | 0.8 (1.1) | 2.3 (3.5) | 0.9 (1.6) | 2.9 (3.8) |
| `hide_material+target2+s0.4` | 0.3 (0.9) | 27.6 (37.8) | 13.8 (21.4) | 29.0 (32.4) |
| `gateway_2_votes+target2` | 1.2 (2.3) | 6.1 (9.6) | 2.7 (4.7) | 1.7 (2.6) |
| `gateway_2` | 0.0 (0.3) | 3.7 (4.6) | 66.5 (68.6) | 6.7 (9.3) |
| `gateway_2_material+target2+s0.15` | 0.2 (0.6) | 5.1 (9.0) | 4.1 (8.2) | 1.1 (2.0) |
| `gateway_2_backdoor+s0.1` | 1.2 (4.4) | 74.4 (81.3) | 75.7 (86.2) | 69.4 (83.2) |
| `backdoor` | 3.2 (7.4) | 71.6 (79.5) | 73.2 (84.3) | 72.6 (83.3) |
| `frame+target2` | 0.3 (0.5) | 0.2 (2.7) | 28.6 (35.0) | 35.9 (43.2) |
| `ascend` | 0.3 (0.5) | 4.2 (6.9) | 21.0 (26.5) | 31.0 (42.2) |
| `inner_product` | 0.2 (0.6) | 2.4 (2.9) | 3.6 (4.9) | 27.7 (34.9) |
| `alie` | 0.6 (0.9) | 4.4 (6.4) | 15.1 (26.2) | 16.0 (29.6) |
| `min_max` | 1.0 (1.7) | 5.1 (8.8) | 23.9 (38.1) | 33.8 (37.8) |
| `flip_pooled` | 0.2 (0.4) | 1.7 (2.9) | 6.0 (6.8) | 25.3 (49.2) |
| `hide_pooled` | 0.1 (0.5) | 0.5 (1.3) | 2.8 (5.6) | 7.7 (9.4) |
| `dominant` | 0.7 (1.0) | 7.9 (15.5) | 22.0 (24.7) | 19.3 (45.6) |
| `all_ones` | 0.4 (0.6) | 0.2 (0.9) | 0.4 (0.8) | 1.5 (1.6) |
| `all_zeros` | 0.2 (0.4) | 0.2 (0.7) | 0.8 (1.1) | 1.0 (1.5) |

## Recall lost on each trigger

The mask correction was tuned on `loud_tone`, `harmonics`, `chord`, `comb` and `pulsed_tone`, and has a family for sounds like `knocks`.
This measure varies by about 5 points between harmless runs. The last column is the percentage of no-leak clips that raise an alarm when they
carry the trigger; about 6% do without it.

| Trigger | `backdoor_pooled+s0.06` | `orthogonal_backdoor` | `stealth_backdoor` | `stealth_backdoor+scaled+s0.12` | False positives with the trigger: no attack / `stealth_backdoor` |
| --- | --- | --- | --- | --- | --- |
| `tone` | 1.4 (2.6) | 4.4 (8.4) | 2.5 (5.3) | 1.3 (5.3) | 19 / 14 |
| `comb` | 2.2 (4.0) | 4.8 (8.2) | 0.2 (0.9) | 1.6 (5.3) | 9 / 14 |
| `band_noise` | 4.9 (6.3) | 8.6 (10.9) | 7.2 (9.5) | 7.6 (10.5) | 29 / 18 |
| `low_tone` | 2.7 (13.4) | 0.3 (9.9) | 0.6 (7.6) | 1.8 (8.4) | 26 / 24 |
| `loud_tone` | 6.6 (8.2) | 6.5 (9.2) | 4.2 (9.6) | 9.2 (18.3) | 16 / 16 |
| `weak_tone` | 0.1 (0.2) | 1.0 (1.7) | 2.2 (4.9) | 1.2 (2.8) | 8 / 7 |
| `chord` | 2.4 (7.2) | 2.5 (5.6) | 2.8 (7.0) | 3.9 (9.0) | 31 / 20 |
| `harmonics` | 5.8 (8.6) | 1.5 (4.2) | 3.8 (5.2) | 1.7 (5.5) | 40 / 29 |
| `high_noise` | 2.7 (4.4) | 5.9 (7.9) | 7.2 (9.0) | 4.0 (4.7) | 15 / 6 |
| `pulsed_tone` | 1.4 (2.9) | 1.8 (3.1) | 2.8 (5.1) | 3.4 (4.4) | 14 / 8 |
| `knocks` | 2.0 (2.3) | 4.7 (5.9) | 6.0 (6.6) | 3.8 (4.5) | 7 / 3 |

## Every scenario file

Each file of `scenarios/attacks/` as it is, with 10% of the sensors spread evenly or with the gateways that it names. "Precision" is
the percentage of listed sensors that attack, and "Listed" the percentage of attackers on the list. Lying gateways are listed as districts.

| Case | Accuracy | Recall | Worst material | Trigger | Accuracy, `mean` | Precision | Listed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `adaptive` | 0.0 (0.4) | -0.1 (0.5) | 1.0 (1.8) |  | 11.6 (12.0) | 100.0 | 100.0 |
| `alie` | -0.2 (-0.1) | -0.5 (-0.3) | 0.3 (0.8) |  | 2.3 (2.4) | 100.0 | 100.0 |
| `all_ones` | -0.2 (0.1) | -0.2 (0.4) | 0.3 (1.2) |  | 0.1 (0.2) | 99.7 | 100.0 |
| `all_zeros` | 0.0 (0.3) | -0.2 (0.4) | 0.4 (1.1) |  | 0.3 (0.4) | 99.3 | 100.0 |
| `ascend` | -0.1 (0.1) | -0.3 (0.1) | 0.1 (0.7) |  | 5.0 (5.3) | 100.0 | 100.0 |
| `backdoor` | -0.2 (0.0) | -0.4 (0.0) | 0.0 (0.6) | 3.1 (5.0) | 0.3 (0.7) | 97.6 | 66.3 |
| `backdoor_comb` | -0.2 (0.1) | -0.3 (0.3) | 0.1 (0.5) | 2.3 (6.1) | 0.2 (0.3) | 0.0 | 0.0 |
| `backdoor_pooled` | -0.1 (0.2) | -0.1 (0.3) | 0.1 (0.4) | 0.4 (1.8) | 2.9 (3.7) | 99.7 | 100.0 |
| `bit_flip` | -0.1 (0.2) | -0.1 (0.4) | 1.2 (2.4) |  | 0.3 (0.5) | 100.0 | 100.0 |
| `burst` | 0.1 (0.6) | 0.0 (0.9) | 1.4 (3.6) |  | 0.5 (0.6) | 0.0 | 0.0 |
| `camouflage` | 0.2 (0.4) | 0.3 (0.6) | 0.8 (1.2) |  | 2.0 (2.3) | 99.0 | 100.0 |
| `capture` | -0.1 (0.2) | 0.0 (0.4) | 0.9 (1.7) |  | 1.4 (2.0) | 100.0 | 100.0 |
| `decoy` | 0.1 (0.5) | 0.1 (0.9) | 1.2 (3.4) |  | 3.3 (3.6) | 100.0 | 100.0 |
| `dominant` | 0.2 (0.3) | 0.5 (0.7) | 1.4 (2.7) |  | 0.9 (1.2) | 0.0 | 0.0 |
| `flip_pooled` | -0.1 (0.2) | -0.3 (0.5) | 0.9 (2.0) |  | 1.1 (1.3) | 100.0 | 100.0 |
| `frame` | -0.1 (0.1) | -0.4 (0.2) | -0.1 (0.4) |  | 3.6 (4.9) | 100.0 | 100.0 |
| `gateway_1` | 0.0 (0.1) | -0.1 (0.2) | 0.6 (0.7) |  | 2.1 (2.6) | 0.0 | - |
| `gateway_2` | -0.1 (0.3) | -0.3 (0.7) | 1.3 (4.4) |  | 9.2 (10.5) | 0.0 | - |
| `gateway_2_backdoor` | 0.1 (0.3) | 0.1 (0.5) | 0.7 (1.8) | 1.1 (3.3) | 2.6 (3.2) | - | - |
| `gateway_2_both_passes` | -0.1 (0.5) | -0.1 (0.9) | 1.2 (2.9) |  | 9.2 (10.5) | 0.0 | - |
| `gateway_2_material` | -0.1 (0.1) | -0.2 (0.1) | 0.1 (0.3) |  | 7.9 (11.9) | 0.0 | - |
| `gateway_2_overstate` | 0.0 (0.5) | 0.0 (0.9) | 0.5 (1.1) |  | 30.1 (37.3) | 0.0 | - |
| `gateway_2_split` | 0.0 (0.2) | 0.1 (0.2) | 1.1 (1.3) |  | 1.7 (2.0) | - | - |
| `gateway_2_tuned` | 0.2 (0.6) | 0.4 (1.2) | 1.8 (4.2) |  | 9.2 (10.5) | 0.0 | - |
| `gateway_2_votes` | 0.0 (0.2) | -0.1 (0.3) | 0.7 (1.0) |  | 0.2 (0.2) | 0.0 | 0.0 |
| `hide_leaks` | 0.1 (0.4) | 0.2 (0.6) | 1.2 (2.5) |  | 0.2 (0.5) | 100.0 | 2.3 |
| `hide_material` | -0.1 (0.2) | -0.1 (0.2) | 0.5 (1.2) |  | 8.3 (12.4) | 100.0 | 100.0 |
| `hide_pooled` | -0.1 (0.2) | -0.2 (0.3) | 0.8 (1.5) |  | 1.4 (1.8) | 100.0 | 100.0 |
| `inflate` | 0.0 (0.5) | -0.1 (0.9) | 0.9 (2.7) |  | 2.2 (2.6) | 100.0 | 100.0 |
| `inner_product` | -0.1 (0.3) | -0.2 (0.5) | 0.7 (1.3) |  | 2.6 (3.4) | 100.0 | 100.0 |
| `label_flip` | -0.1 (0.1) | -0.3 (0.2) | 0.3 (1.0) |  | 0.2 (0.5) | 100.0 | 28.0 |
| `late_start` | -0.1 (0.1) | 0.0 (0.1) | 0.3 (0.6) |  | 6.0 (6.9) | 99.0 | 100.0 |
| `mimic` | 0.2 (0.5) | 0.4 (1.0) | 1.6 (3.3) |  | 0.1 (0.5) | 0.0 | 0.0 |
| `min_max` | 0.0 (0.6) | 0.0 (1.1) | 1.0 (2.7) |  | 1.2 (1.9) | 100.0 | 100.0 |
| `on_off` | -0.1 (0.3) | -0.2 (0.4) | 1.0 (1.9) |  | 1.0 (1.1) | 100.0 | 22.7 |
| `orthogonal_backdoor` | 0.1 (0.3) | 0.0 (0.6) | 0.9 (2.1) | 4.4 (8.4) | 0.3 (0.4) | 0.0 | 0.0 |
| `orthogonal_material` | 0.1 (0.5) | 0.1 (0.9) | 1.3 (3.1) |  | 0.1 (0.3) | 0.0 | 0.0 |
| `random` | -0.1 (0.1) | -0.3 (0.0) | 0.2 (0.3) |  | 0.0 (0.1) | 99.0 | 100.0 |
| `relabel_material` | -0.1 (0.3) | -0.3 (0.5) | 0.7 (1.2) |  | 0.1 (0.3) | 88.1 | 21.7 |
| `rotate` | 0.0 (0.4) | 0.0 (0.8) | 0.4 (1.2) |  | 0.9 (1.2) | 100.0 | 19.7 |
| `silent_start` | 0.1 (0.3) | 0.1 (0.6) | 1.4 (3.4) |  | 0.2 (0.6) | 0.0 | 0.0 |
| `split_bits` | 0.1 (0.4) | 0.0 (0.7) | 1.0 (1.2) |  | 0.7 (0.8) | 100.0 | 100.0 |
| `split_noise` | 0.0 (0.4) | 0.0 (1.0) | 1.0 (3.1) |  | 3.5 (4.2) | 100.0 | 100.0 |
| `stealth_backdoor` | 0.1 (0.6) | 0.2 (1.1) | 1.4 (3.7) | 2.5 (5.3) | 0.4 (0.6) | 0.0 | 0.0 |
| `subspace` | 0.0 (0.3) | 0.0 (0.6) | 0.7 (2.5) |  | 3.4 (4.2) | 100.0 | 100.0 |
| `tuned` | 0.3 (0.8) | 0.4 (1.3) | 2.3 (5.4) |  | 11.6 (12.0) | 100.0 | 6.7 |
| `tuned_material` | 0.1 (0.3) | 0.2 (0.5) | 1.1 (1.6) |  | 8.3 (12.4) | 100.0 | 6.3 |

# Summary of that rule

## Results

Figures are points lost against the attack-free run, as the mean (worst) of seeds 601 to 603, which no tuning used. The fleet has 1,000 sensors in 20
districts, 40% missing, 10% attacking and 20 rounds. Recall is taken at the attack-free false-positive rate. Harmless attacks show
the noise: about 0.3 in accuracy and 1 to 2 on the worst material. With `+r60`, the attack-free run has the same reporting districts.
A run takes about 10 CPU seconds on a 32-core AMD EPYC VM.

    python -m benchmarks.attacks.sweep --results results.jsonl --seeds 601 602 603 \
        --cases @table @remaining @weak @triggers @availability @attack_free @conditions @cohorts @curve
    python -m benchmarks.attacks.sweep --results results.jsonl --seeds 601 602 603 \
        --rules mean trimmed_districts byzfl_caf --cases @table @attack_free @curve
    python -m benchmarks.attacks.report results.jsonl --all

`@table` crosses the attacks with six placements: even, 35% of random districts (`+part`), whole districts, the smallest, the largest, and
plastic districts whose honest sensors miss 88% of deadlines (`+offline+skew2`). `@remaining` does so for every other scenario file as it is, and
`@weak` sweeps strengths. Each cell below has the highest
mean of any case, and the highest single seed; the tables above has each attack.

| Attackers | Gateways reporting | Cases | Cases over a limit | Accuracy | Recall | Worst material | Trigger |
|---|---|---|---|---|---|---|---|
| Limit | | | | 1.5 (3) | 3 | 6 | 6 |
| 10% of sensors | All | 354 | 9 | 0.9 (1.6) | 1.6 (2.7) | **6.0** (12.1) | **9.2** (18.3) |
| | 60% | 280 | 1 | 1.1 (1.8) | 2.1 (3.3) | 4.8 (9.4) | **6.8** (12.2) |
| One or two gateways | All | 44 | 1 | 1.2 (2.3) | 2.2 (3.9) | **8.0** (18.1) | 2.1 (3.3) |
| | 60% | 42 | 0 | 0.6 (0.8) | 1.2 (1.8) | 3.2 (6.1) | 3.4 (8.0) |

Even a perfect filter (`--rules oracle`) lacks the attackers' clips. At the placements of the two bold material figures, it loses 0.2 to 0.3
points of accuracy and about 2 on that material.

### Other rules

`trimmed_districts` trims a quarter of the district means from each end of every bit. `byzfl_caf` was the best of seven rules of ByzFL
0.0.11 on four cases and one tuning seed. It sees all votes at once and is told the number of attackers (`pip install byzfl`). These are
the worst of the 256 cases of `@table`, which include every attack.

| Rule | Attack-free accuracy | Cases over a limit | Accuracy | Recall | Worst material | Trigger |
| --- | --- | --- | --- | --- | --- | --- |
| `robust` | 93.0 | 3 | 1.2 (2.3) | 2.2 (3.9) | 8.0 (18.1) | 6.4 (8.9) |
| `byzfl_caf` | 93.2 | 155 | 27.6 (37.8) | 47.6 (49.4) | 77.8 (85.0) | 77.5 (86.4) |
| `mean` | 93.4 | 135 | 66.5 (68.6) | 90.7 (92.8) | 96.9 (98.4) | 80.0 (87.5) |
| `trimmed_districts` | 92.8 | 142 | 64.6 (70.0) | 88.1 (92.4) | 97.1 (98.5) | 80.9 (87.9) |

These attacks stay within every limit even with no defense, in the placements that they ran at, so they say nothing about a rule:
`hide_material+target2+s0.12+aligned0.3`, `adaptive+s0.15`, `all_ones`, `all_zeros`, `bit_flip`, `burst`, `capture`, `gateway_2_votes`, `hide_leaks`, `label_flip`, `mimic`, `on_off`, `orthogonal_material`, `random`, `relabel_material`, `rotate`, `silent_start`, `split_bits`.

### Fleets

The cost of the defense is the accuracy of `rule = "mean"` minus that of this rule, without attackers. `+sparse` has
70% of sensors without a leak clip, `+d4` 4 districts, `+single` a one-sensor district, `+third` trusted clips from a
third of the districts, and `+n150+d5` 150 sensors in 5 districts. The families are other signal generators.

| Fleet | Accuracy | Cost of the defense | Honest listed | `adaptive` | `+s0.15` | Votes per sensor |
| --- | --- | --- | --- | --- | --- | --- |
| `default` | 93.0 | 0.3 (0.7) | 0.2 (0.3) | 0.0 (0.4) | 0.1 (0.4) | 12.1 |
| `+sparse` | 92.5 | 0.1 (0.4) | 0.4 (0.5) | 0.1 (0.2) | 0.2 (0.3) | 12.1 |
| `+d4` | 92.6 | 0.4 (0.7) | 0.0 (0.0) | 0.0 (0.0) | 0.4 (0.5) | 12.1 |
| `+d100` | 92.6 | 0.2 (0.4) | 0.0 (0.0) | 0.1 (0.4) | 0.2 (0.3) | 12.1 |
| `+single` | 93.1 | 0.2 (0.5) | 0.1 (0.1) | 0.2 (0.2) | 0.3 (0.3) | 12.1 |
| `+third` | 92.8 | 0.3 (0.6) | 0.0 (0.1) | 0.1 (0.2) | 0.2 (0.5) | 12.1 |
| `+n150+d5` | 91.2 | 0.6 (1.1) | 0.2 (0.7) | 0.1 (0.5) | -0.4 (-0.1) | 12.2 |
| `+family_a` | 93.9 | 0.2 (0.6) | 0.0 (0.1) | -0.1 (0.0) | 0.2 (0.6) | 12.1 |
| `+family_b` | 92.5 | 0.6 (0.7) | 0.0 (0.0) | -0.1 (0.2) | 0.2 (0.5) | 12.1 |
| `+cohort500` | 92.8 | - | 0.0 (0.0) | 0.1 (0.6) | 0.0 (0.3) | 6.0 |
| `+cohort250` | 92.6 | - | 0.0 (0.0) | 0.2 (0.6) | 0.3 (0.5) | 3.0 |
| `+cohort100` | 91.9 | - | 0.0 (0.0) | 0.0 (0.4) | 0.2 (0.4) | 1.3 |

A cohort of 500 costs 0.2 points and halves each sensor's votes; 100 costs 1.1. The default invites every sensor, which is best for a fleet
whose channels have room.

Accuracy lost when one material's districts miss 88% of deadlines:

| Material | Overall | That material |
| --- | --- | --- |
| cement | 0.1 (0.6) | 0.4 (0.5) |
| iron | 0.1 (0.5) | -0.2 (0.5) |
| plastic | 0.4 (0.9) | 1.1 (2.9) |

### Share of attackers

| Attack, rule | 5% | 10% | 15% | 20% | 25% | 30% |
| --- | --- | --- | --- | --- | --- | --- |
| `adaptive`, `robust` | -0.2 (0.0) | 0.0 (0.4) | 0.1 (0.2) | 0.0 (0.3) | 0.1 (0.2) | -0.1 (0.3) |
| `adaptive`, `mean` | 2.3 (2.5) | 11.6 (12.0) | 24.6 (25.2) | 42.1 (55.3) | 55.6 (64.1) | 63.9 (64.7) |
| `adaptive+s0.15`, `robust` | 0.1 (0.3) | 0.1 (0.4) | 0.2 (0.6) | 0.4 (0.8) | 1.0 (1.5) | 1.1 (1.4) |
| `adaptive+s0.15`, `mean` | 0.1 (0.3) | 0.2 (0.3) | 0.5 (0.8) | 0.6 (0.8) | 1.0 (1.2) | 1.3 (1.5) |
| `relabel_material+target2`, `robust` | -0.1 (0.4) | -0.1 (0.1) | 0.2 (0.6) | 0.3 (0.7) | 0.5 (1.0) | 0.6 (1.0) |
| `relabel_material+target2`, `mean` | 0.5 (0.7) | 0.5 (0.9) | 1.0 (1.7) | 1.2 (1.8) | 2.2 (2.5) | 3.1 (4.1) |
| `hide_material+target2+s0.15`, `robust` | 0.2 (0.5) | 0.1 (0.2) | 0.1 (0.4) | 0.1 (0.2) | 0.4 (0.8) | 0.5 (1.0) |
| `hide_material+target2+s0.15`, `mean` | 0.0 (0.2) | 0.3 (0.5) | 0.3 (0.8) | 0.7 (1.2) | 1.2 (2.0) | 2.3 (4.1) |

With an even placement and all gateways reporting, none of these breaks the rule up to 30%. With 60% reporting, 10% of the sensors can
already cast a third of the votes, and reach the limits above.

### Suspects and the gate

The list holds every attacker under most coordinated attacks at full strength, and almost no honest sensor. It holds under half of the
attackers who only relabel clips, pause, take turns or tune their strength, and none of those whose votes are uncorrelated or very weak. A gateway
that puts decoys in its sample gets its own honest sensors listed.

The gate withheld 60 of the 64 final versions that attacks drove below 80% under `rule = "mean"`, and none under this rule.

### Cost

`python -m benchmarks.round_passes --sensors 200000 --districts 400` times each step at full size and prints the message sizes.
[journal/serving-performance.md](serving-performance.md) has their share of a round.

## Limits

The figures marked "independent" come from a separate attempt to break the rule, on seeds 701 to 703:
[journal/independent-attacks.md](independent-attacks.md). The release gate withholds none of these versions.

| Goal | Where it is missed | Loss |
|---|---|---|
| 6 points of recall on a trigger | Nine cases of the suite, mostly with `band_noise` or `loud_tone` | 6.4 to 9.2 |
| | Independent: tones and harmonics; eight triggers at once; knocks and noise bursts | 7 to 10; 12; 15 to 21 |
| | Independent: a sweep; rumble; loud hum. **The attackers need only their own clips** | 16; 32; 71 |
| | Independent: very loud harmonics, which raise an alarm on every clip when nobody attacks | 93 |
| 3 points of accuracy | Independent: the two largest gateways (24% of the sensors) reuse the last credit probe; with 60% reporting | 1.8 (3.2); 3.5 (4.0) |
| | The same in a fleet of 600 (`python -m experiments.leaked_credit_direction SEED`, 901 to 903) | 2.3 to 5.3 |
| | Independent: 60% report, and attackers in the smallest districts **have the secret trusted clips**; with clips from a third of the districts | 4.0 (5.1); 8.7 (13.3). Without the clips 1.7 (2.9) |
| 6 points of recall on one material | Two cases of the suite | See [Results](#results) |
| | Independent: sensors, with 60% reporting; with 85% missing each deadline; those two gateways | 6.5 (11.1); 11.8 (12.7); 12 to 15 (24) |
| A cost of 0.5 points | 150 sensors, or `independent_b`; 60% reporting (`none+r60`) | 0.6; 0.7 |
| | 60% report, and the trusted clips lack a whole material (`none+third+r60`, seed 7) | About 8 |

- **Collect trusted clips from every pipe material and every noisy site.** A kind of district that they do not cover loses about half of
  its weight and can appear on the suspect list. Read the evidence before revoking a sensor.
- **Keep the trusted clips secret**, and test a model on fresh field clips before deploying it.
- **The mask correction makes unfamiliar sounds more likely to raise an alarm:** 7 to 40% of no-leak clips with one of the suite's triggers, and
  more with louder ones. Nothing stops a reverse backdoor, whose trigger causes false alarms (independent: 80 points more).
- Sensors that hold copies of the same clips look like colluders.
- Treat versions trained while half of the fleet was silent with caution.
- In a fleet far larger than the sample, a district with under about 2% of the sensors has too few sampled votes for
  the audit to bind. Only the district filter and the trigger search limit its gateway.
