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
| A backdoor that hides leaks, in all 32 clips, few labelled | 77 | 84 | Open |
| All labelled | 84 | 90 | Open |

On seed 1 the hidden material gives 31 and 62. The product does not learn it there even without attackers, so hiding it costs nothing.
Seeds 3021 to 3023 are like that too: a rate suits both histories, and the release has one. So the limit binds where the attack-free run learns the material well.
Both backdoors that raise false alarms have no such rate on any of those seeds.

**Failed.** Our first construction with imported labels gave the deniers no real leak. Its attack-free run then had half of the leak holders, and alarmed on only 16% of the sound, against 60% with all of them.

**Backdoors that hide leaks.** The honest history has a machine that sounds like a leak plus the trigger. It is at most a tenth of the no-leak clips, so alarming on it costs about 3 points.
The false-alarm setting does not decide it either, since a design could suppress the alarms of the sites that labelled the sound, and keep the model.
Nor does the recall at 1% false positives: the sound could score between that threshold and the release's.

**An uncovered material or kind of leak, without attackers.** In the other history its few voters forge it. Unless many honest sensors hear the sound too, learning it breaks only the limit for backdoors, which cannot be met anyway.
So a design that learns more is possible, and these stay open.

**Attackers who own every leak holder, and those in rarely online districts,** attack sounds that the trusted clips have. No second history has the same inputs.

The arguments about steady noise, the gate and noisy fleets hold as worded, but cover none of the measured cases.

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
