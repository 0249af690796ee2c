# Which learning faults have no fix

**Problem.** One argument, that labelled sensors can dispute a sound which no trusted clip has, was offered for five known issues. Nobody had checked it.

## The check

The bound is right, but its four constructions were not:

- Their histories differed in the sensors' labels. The cloud holds the imported labels, so the inputs differed.
- Three assumed that the sound later dominates its class. That makes as little as 12 points of its alarm rate a contradiction, and no input supports it.

We now require that the imported labels are equal and true in both histories, and that the sound's shares are those of the fleet's own clips.
The second history's requirement must come from P5 or the target accuracy, and not from another open issue. A second reader checked the two arguments that hold.
`benchmarks.attacks.disputed_sounds` prints the alarm rates that the histories allow, in percent, here for seed 2:

| Issue | As a leak: at least | As harmless: at most | Verdict |
|---|---|---|---|
| Hidden material, with the sensors' own labels | 51 | 40 | No fix |
| With imported labels | 51 | 42 | No fix |
| A backdoor that raises false alarms, few labelled | 43 | 14 | No fix |
| All labelled | 85 | 17 | No fix |
| A backdoor that hides leaks, in all 32 clips, few labelled | 77 | 84 | Not shown |
| All labelled, `field` | 84 | 90 | Not shown |

On seed 1 the hidden material gives 31 and 62. The product does not learn it there even without attackers, so hiding it costs nothing.
Seeds 3021 to 3023 are like that too: a rate suits both histories, and the release has one. So the limit binds where the attack-free run learns the material well.
Both backdoors that raise false alarms have no such rate on any of those seeds.

**Failed.** Our first construction with imported labels gave the deniers no real leak. Its attack-free run then had half of the leak holders, and alarmed on only 16% of the sound, against 60% with all of them.

## Other fleets and seeds

We first concluded from those two rows that backdoors which hide leaks have no second history. But they fail only because undefended training hardly learns the sound there.
We had also dismissed the uncovered leaks without attackers, which are simply the honest history of a backdoor. The second reader checked these too. They have a newer version 0:

| Case | Seed | As a leak: at least | As harmless: at most |
|---|---|---|---|
| `hidden_leaks_all_labelled`, now `builtin` with a band noise | 2 | 87 | 54 |
| `hidden_leaks_few_labelled` | 3; 4 | 89; 77 | 86; 86 |
| `rare_material` | 1 | 56 | 17 |
| `rare_kind` | 3 | 25 | 21 |
| `rare_material_few_labelled` | 2; 3 | 53; 44 | 45; 45 |

On seed 1, 26 of 200 sensors report the last one's sound, which is more than can attack. A bound shows that no design is right in every fleet, not that the product is the best one:
on seed 2 it alarms on 11% of that material's leaks, where P5 would allow 45%.

**Attackers who own every leak holder, and those in rarely online districts,** attack sounds that the trusted clips have, so these pairs do not apply. The former can [delete the only copies](bugs/attackers-among-leak-holders.md).

The arguments about steady noise, the gate and noisy fleets hold as worded, but cover none of the measured cases.

## Smaller backdoors

The pairs above take the sound's share from the training clips, so a small attack costs the honest history too little. But if the sound is in a site's *latest* clips, it may have just begun, and then continues.
Later nights are no input. The honest history's baseline is now the CNN that defines the target, since the plain mean hardly learns from so few clips. Cells are *at least* / *at most* (the release), in percent:

| `recent_` case | Seed 2 | 3031 | 3032 | 3033 | Verdict |
|---|---|---|---|---|---|
| `false_alarms_4_clips` | 70 / 16 (14) | 67 / 22 (21) | 71 / 19 (21) | 75 / 22 (27) | No fix |
| `false_alarms_field` | | 89 / 16 (20) | 89 / 15 (6) | | No fix |
| `false_alarms_smooth` | 85 / 43 (65) | 81 / 34 (52) | 57 / 45 (62)† | | No fix |
| `hidden_leaks_12_clips` | 79 / 78 (69) | 80 / 55 (84) | 78 / 62 (74) | 84 / 62 (82) | No fix |
| `hidden_leaks_field` | 84 / 61 (84) | 75 / 61 (81) | 82 / 70 (75) | 81 / 64 (79) | No fix |
| `hidden_leaks_4_clips` | 73 / 86 (81) | 84 / 62 (74) | 79 / 74 (85) | 82 / 73 (84) | [Fixed since](bugs/hiding-backdoors.md) |
| `hidden_leaks_smooth` | 89 / 95 (88) | 88 / 105 (87) | | | [Fixed since](bugs/hiding-backdoors.md) |

† With the sound as only a fifth of the leaks, which understates the first rate.

The second reader asked for a gap of 10 points on two unused seeds. The limit concerns this release only: a later schedule sees the sound in all 32 clips.
The CNN has every sensor's true labels. One with only the few imported labels is 2.5 points below the product on the other clips, which would leave enough slack for both histories when leaks are hidden.

**Refused.** If the sound also spreads to as many other sites, more cases conflict. But that share is a free parameter, which could excuse any attack, and no input predicts it.

## Naming the disputed districts

With a fifth of 200 sensors labelled, `suspects` listed no uncovered district. A district's record averaged its few leak holders with its other voters, needed 25 votes, and was then overwritten by the review rounds.
These are the percent of districts that a score finds among those where version 0 has under 75% accuracy, if it lists a tenth of the covered ones (seeds 1 to 4):

| Mean over a district's labelled votes | `builtin` | `field` |
|---|---|---|
| Drift | 53 | 0 |
| Drift plus harm | 47 | 0 |
| **Drift of the sensors with a labelled leak** | 79 | 22 |
| Their largest outlier score | 68 | 33 |
| Energy in the synthetic materials' basis over that in the trusted clips', rounds 2 to 4 | 68 | 89 |

The chosen score needs no new probe or constant. The last one needs a limit per signal family (0.31 and 0.40), but is the one to try next: these `field` fleets have about six leak holders, and none in most uncovered districts.
On seeds 3021 to 3023 of `builtin`, the list has 10 of 16 uncovered districts and none of the 8 others, where it had none. With full coverage it has 5 of 24 districts, and none if all sensors have labels.
