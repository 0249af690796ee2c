# Radio baselines, byte ranges and pacing

## How strong are the baselines?

The aims were 100 times fewer bytes than FedAvg and 2 times fewer than any other method. The prototype had
estimated 93 times, against FedAvg with momentum on the same 10,624 weights. We expected the coded forms of FedPM to be
the closest rivals. Both expectations were wrong. The results are [below](#each-run-of-030-and-the-other-methods). The
first search, for the 32-round schedule, comes first here; "Retuning" has the current recipes.

The methods follow the papers' abstracts and introductions, and FedPM's reference server. The full texts were not
available, so BiCompFL's two variants are our reading of them. To be safe, one baseline is a bound: exact samples
that cost only their KL divergence.

`python -m benchmarks.radio_baselines.tune` ran a coordinate search on seeds 1 and 2 of `builtin` and
`independent_a`, with 14 to 25 recipes per method in its last pass. It trains 60 of the 600 voters and repeats
their votes, so its accuracies are estimates. They are also noisy: rates of 0.07 and 0.0701 differed by 0.35
points. FedPM kept its recipe from an earlier pass on an older `builtin`, and real random coding got 5 trials on one
fleet. All searches ran before maskvote's pretraining grew from 20 to 120 steps; the final runs have 120.

Each change alone, as the mean over those four fleets:

| Method | Change | Accuracy | kB |
|---|---|---|---|
| FedAvg, momentum | width 0.64, 156 rounds | 92.3 | 1,377 |
| FedAvg, Adam | width 0.64, 42 rounds, 4 local steps | 92.1 | 368 |
| | width 0.51 / 0.8 / 1.0 | 89.6 / 92.5 / 92.7 | 254 / 570 / 832 |
| | 2 local steps | 91.8 | 368 |
| Sign voting | width 0.8, 40 rounds, 2 local steps, momentum 0.8 | 92.0 | 26.8 |
| | plain signs, as published | 90.7 | 26.0 |
| | momentum 0.6 / 0.9 | 91.9 / 91.6 | 28.7 / 25.0 |
| | 4 local steps | 92.1 | 26.4 |
| | 28 / 56 rounds | 91.1 / 92.4 | 18.6 / 37.7 |
| Ideal random coding | width 1.0, 156 rounds, 64 downlink samples | 91.3 | 98 |
| | 32 / 128 samples | 90.9 / 91.0 | 82 / 128 |

- FedAvg's round costs only 13 times ours, because it may use a narrower network and all methods pay 410 bytes per
  round. With Adam at the server it needs about as many rounds as we do, so 100 times is out of reach.
- FedPM with sampled masks fell from its pretrained start, to 67% and 85% on two fleets against 80% and 90%
  when it trains at the probabilities. Even then it trails. Our untested explanation: a small local step drowns in the
  sampling noise, and a large one is biased toward 1/2.
- Sign voting with random signs is nearly our own uplink, and its downlink is as small as our level deltas. It has no
  defense: 16% of the votes against the honest majority flip every weight whose margin is smaller.

### Trying to get ahead of sign voting

`experiments/learning/sweep.py`, the same four fleets, no attackers. None gives a factor of 2:

| maskvote variant | Accuracy | Radio s |
|---|---|---|
| Default, 32 rounds | 93.1 | 8.2 |
| 22 rounds | 92.8 | 5.7 |
| 22 rounds, 3 local steps (a throwaway patch) | 92.9 | 5.7 |
| 22 rounds, every weight voted | 93.1 | 6.9 |
| 22 rounds, every weight voted, width 0.8 | 92.2 | 5.4 |

The default stayed at 32 rounds: under attack its margin over the target is already thin. Voting on every weight
looks 16% cheaper at equal accuracy, but came after the attack suite was tuned, and is untested there. At 22 rounds
and 60% attendance, headers and signatures alone take 2.2 s.

### How stable is the margin?

The cluster runs were repeated after each of the last changes to the filter. Those changes answered attacks, but they
came after seeds 101 to 103 and the held-out family had been run. Mean final accuracy:

| Commit | `builtin` (target 91.7) | `independent_a` (92.8) | `independent_b` (91.7) | Runs at or above target |
|---|---|---|---|---|
| `b29320c` | 92.0 | 93.6 | 91.3 | 7 of 9 |
| `b3c2595` | 92.0 | 93.7 | 91.8 | 6 of 9 |
| `373100b` | 92.1 | 93.6 | 91.8 | 7 of 9 |

One run moved by 1.4 points between them, so the held-out family is at its target, and not safely above it.

### Retuning

The final learning defaults start 4 points higher, and a mask's range is -0.4 to 1. The baselines got both; FedPM's bit
now selects either end of that range. The same search, with 8 to 17 minutes per method, as estimates on the four tuning fleets:

| Method | Recipe | Accuracy | kB |
|---|---|---|---|
| Sign voting | width 0.64, 24 rounds, 2 local steps | 92.1 | 12.1 |
| | width 0.51 / 0.8 | 91.4 / 92.4 | 10.1 / 15.8 |
| | plain signs | 91.3 | 12.0 |
| FedAvg, Adam | width 0.64, 24 rounds, 4 local steps | 92.4 | 209 |
| FedAvg, momentum | width 0.41, 57 rounds, 4 local steps | 92.4 | 272 |
| Ideal random coding | width 1.0, 56 rounds | 92.2 | 26.5 |
| FedPM | width 0.8, 50 rounds | 92.1 | 102 |
| Random coding | width 0.8, 112 rounds | 92.0 | 88.7 |
| Sign voting, attacked | plain signs, width 1.0, 16 rounds | 90.9 | 13.7 |
| FedAvg, Adam, attacked | width 0.8, 33 rounds, 8 local steps | 91.4 | 460 |
| Ideal random coding, attacked | width 0.8, 39 rounds | 90.6 | 15.0 |
| FedPM, attacked | width 0.8, 56 rounds | 90.0 | 118 |

- A better start helps every method, so it bought little in the ratios: sign voting went from 0.7-1.5 to 0.9-1.6 times
  our bytes, and FedAvg with Adam from 10-14 to 13-28 times. At about 1,000 bytes per attended round, 100 times fewer than FedAvg's
  110 kB would be two rounds.
- The search degenerated for the weaker methods: with a good free start, its cost was lowest for one round of training. It now
  charges a doubling of bytes per 0.25 points below the target, and keeps at least 8 rounds. The search was not
  repeated. The FedPM and coded recipes are the best under the new charge among those that the old one had visited.
- Attacked baselines need their own tuning. With the attack-free rates, sign voting ended at 86.3% and FedAvg at 86.2% on one
  fleet, and FedPM at 23%. The median did worse than a norm-limited mean: 80.3%. Tuned FedPM merely stays at its start.
- The estimates flatter the attacked recipes, probably because attackers that see 60 voters aim worse than those that see 600. With every
  voter, attacked sign voting ends at 85% to 90% on seed 301. The docs give each method's best version, not its last.
- After seeing that three methods missed the target on seed 301, we gave each of them a longer schedule too. That helps only them.

## Byte ranges

RFC 7959 blocks are powers of two, so a 222-byte datagram carried 128 bytes. The sensor now asks for byte ranges,
with the reserved size exponent, and opts in through the request method, which costs no byte. Stock clients keep
standard blocks. `python -m benchmarks.sensor_link` on the same 40 versions:

| Datagram limit, loss | Blocks | Byte ranges | Return after 30 rounds |
|---|---|---|---|
| 1024, 0% | 27.7 kB | 27.5 kB | 2.39 to 2.25 kB |
| 222, 0% | 46.0 kB | 40.3 kB | 3.80 to 3.25 kB |
| 222, 10% | 53.3 kB | 46.9 kB | 4.47 to 3.75 kB |

A vote of at most 195 bytes would fit one such datagram and save 140 bytes a round. Ours has 228.

## Pacing

With short rounds on a bad radio, all sensors voted in every round and then ran out of budget together: one run went
from 244 votes a round to 6. The ledger charges duplicates and lost replies at their worst case, so this happened at 13 s
of real airtime. Shrinking those charges was considered first. By calculation it frees about 12%, and it weakens a
hard limit, so it was not built.

A leaky bucket now delays wakes. Real cluster, 400 sensors, 10% adaptive attackers, 40 rounds, mean of seeds 1 to 3;
each cell is without / with pacing. With 600-second rounds and the first row's radio, accuracy is 90.5.

| Scenario | Accuracy | Delayed rounds | Fewest votes | Radio s |
|---|---|---|---|---|
| 60 s rounds, 30% loss, 10% duplicates | 89.4 / 89.6 | 2.3 / 0 | 7 / 60 | 12.5 / 10.2 |
| The same with 120 s rounds and 222 bytes | 89.4 / 89.5 | 1.7 / 0 | 6 / 27 | 19.3 / 14.7 |
| 120 s rounds, a budget of 4 s, 2% loss | 89.1 / 89.1 | 4.0 / 0 | 5 / 8 | 7.1 / 4.9 |

We expected a gain in accuracy and got none. Pacing stays for the other three columns. Its cost is that a schedule
that needs 80% to 100% of the budget now skips some rounds. Simulated attackers obey the budget and real ones need
not, so their share of the votes rises whenever the budget binds; a cohort avoids that.

## With cohorts

A cohort cuts any method's mean bytes, so the baselines now use maskvote's invitations, with a tuned size. A search of 13 to 19 recipes per method
kept sign voting's 65 invitations and raised its rate by half. FedAvg with Adam fell to 18 invitations. Without cohorts, on f7e13b8 and
seeds 301 to 303, these were the bytes to the target relative to maskvote's:

| Sign voting | FedPM, ideal random coding | FedPM | FedAvg, Adam | FedAvg, momentum |
|---|---|---|---|---|
| 1.2 to 1.4 | 1.8 to 7.8 | 8.5 or more | 18 to 23 | 31 to 61 |

With cohorts, FedAvg needs only 2.6 to 5.9 times the bytes, and sign voting 1.5 and 1.9 times on the two families where it arrives. Most of the old
factor of 20 was therefore the cost of inviting everyone: a few exact gradients do nearly as well as many one-bit votes. What one-bit votes still buy is a sample
large enough to filter. The aim of half the best other method is met on two families of four. The FedPM variants still run, but were not retuned or measured again.
Part of maskvote's lead is its wider network's better version 0, which costs no radio time.

## Each run of 0.3.0, and the other methods

These runs of `scenarios/radio/standard.toml` lose 2% of
their datagrams. Triples are seeds 911 / 912 / 913. No tuning used `hydrophone`.

"To target" is an honest sensor's mean radio time until the first version reaches it. Later versions can dip below it, and a release
adds its download. Means leave out listening.

| Family | Target | Release | s to target | Whole run: mean s | Worst sensor |
|---|---|---|---|---|---|
| `builtin` | 92.7 / 91.7 / 90.8 | 94.0 / 93.3 / 92.4 | 0.36 / 0.30 / 0.31 | 3.3 | 6.3 |
| `independent_a` | 92.6 / 93.1 / 93.4 | 94.0 / 94.5 / 94.8 | 0.28 / 0.40 / 0.31 | 3.3 | 6.3 |
| `independent_b` | 90.9 / 91.9 / 91.3 | 92.1 / 92.6 / 92.6 | 0.37 / 1.15 / 0.42 | 3.4 | 6.4 |
| `independent_c` | 90.0 / 90.4 / 89.4 | 91.2 / 91.5 / 90.3 | 0.37 / 0.40 / 0.43 | 3.3 | 6.3 |
| `field` | 88.4 / 90.2 / 88.3 | 93.3 / 93.2 / 92.0 | 0.19 / 0.40 / 0.20 | 3.3 | 8.7 |
| `hydrophone` | 92.5 / 93.4 / 91.5 | 95.4 / 95.8 / 95.5 | 0.30 / 0.30 / 0.21 | 3.3 | 7.9 |

In `field`, few sensors have heard a leak, and those are invited more often. `small_datagrams`, the other methods and the plot were measured with 0.2.0.

| Scenario | Runs | Accuracy change | Mean s | Worst sensor | Worst hour |
|---|---|---|---|---|---|
| `three_bits`: 3 mask bits per weight † | 12 | −0.1 | 2.5 | 5.2 | 3.1 |
| `small_datagrams`: 222 bytes, 10% loss | 3 | +0.1 | 5.1 | 10.5 | 6.1 |
| `short_rounds`: 60 s, 30% loss, 10% duplicates † | 1 | −0.3 | 6.3 | 14.4 | 11.5 |

† With an earlier rule and distillation, on other seeds.

### Against other methods

Seconds until the seeds' mean accuracy reaches their mean target:

| Method | `builtin` | `independent_a` | `independent_b` | `independent_c` |
|---|---|---|---|---|
| maskvote, attacked | 0.39 | 0.30 | 0.40 | 0.40 |
| Sign voting, unattacked | 0.79 | 0.37 | 0.53 | 0.99 |
| Sign voting, attacked | 2.29 | 1.35 | never | 2.37 |
| FedAvg with server Adam, unattacked | 1.17 | 1.19 | 1.11 | never |

![Accuracy against radio time](images/radio-efficiency.png)

The baselines share maskvote's features, layout, pretraining, cohorts and headers. They train real-valued weights in a narrower network, with their own tuned
width, cohort size and rates. Sign voting has up to four schedules, and FedAvg one. Their bytes are calculated, not metered.
The [journal](radio-baselines.md) has the tuning and FedPM.

    python -m benchmarks.radio_baselines.cluster_runs RESULTS standard three_bits small_datagrams short_rounds
    python -m benchmarks.radio_baselines.baseline_runs RESULTS --methods sign_voting sign_voting_attacked fedadam
    uv run --with torch==2.13.0 python benchmarks/pooled_baselines.py builtin
    python -m benchmarks.radio_baselines.report RESULTS --target builtin 92.7 91.7 90.8

Against earlier releases († [measured for 0.1.0](figures-0.1.0.md), on other seeds; the baseline is `5a35549`):

| | Baseline † | 0.1.0 † | Current | Limit | Goal |
|---|---|---|---|---|---|
| Runs that end at their target | 1 | 12 | 12 | 12 | |
| Mean accuracy | 90.3 | 92.3 | 92.8 | 92.5 | 93.5 |
| Seconds to the target, mean | reached twice: 7.1, 9.8 | 2.3 | 0.43 | 1.15 | 0.6 |
| in the worst run | | 3.0 | 1.15 | | |
| Seconds for the whole run, mean | 11.3 | 5.2 | 3.3 | 5.2 | 2.6 |
| for the worst sensor | 14.9 | 7.5 | 6.4 | 10 | 6 |
