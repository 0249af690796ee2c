# Filtering a weak backdoor out of the tally

The experiments that this entry names changed code that has since been replaced. They run at f7e13b8 (0.1.0).

Attackers who avoid the drift probe cost about 25 points of recall on their trigger. This file has the attempts to stop them
in the filter or in the optimizer. None is in the product; [backdoor-hardening.md](backdoor-hardening.md) has the option that is.
All runs used the hardening vote of revision 72f298f.

## The limit of any filter on sensors

Uncorrelated votes must still add up over the rounds, so I expected each sensor's sum of votes to expose them. I summed every
sensor's votes outside the anchors, normalized the sums, and took the eigenvalues of their Gram matrix (seed 1, round 18).

| Run | Largest honest eigenvalue | The attackers' eigenvalue |
|---|---|---|
| No attack; with trusted clips from a third of the districts | 10.9; 12.1 | |
| `stealth_backdoor+chord` | 10.9 | 8.2 |
| `backdoor_comb` | 10.5 | 6.1 |
| `backdoor_pooled+s0.06+chord` | 11.5 | not among the first four |

These attackers agree with each other less than an honest kind of district does. Even with every vote of every sensor kept, a
filter could not remove them without removing honest groups first. Whitening on all 400 trusted clips changed nothing.

## Projecting the tally

An honest tally is a sum of single-clip gradients, and a backdoor's gradient lies mostly outside their span. *Projection* applies
C / (C + λ) to the tally, where C is the covariance of the votes of the trusted clips and their variations. A *signature* is the mask
gradient of the score drop under a random spectrum. Seeds 1 to 4; the loss is that of `stealth_backdoor+loud_tone`.

| Option | Attack-free accuracy | Trigger recall lost |
|---|---|---|
| Nothing | 92.9 | 25 (41) |
| A learning rate of 0.045 for 0.065 | 92.8 | 21 (25) |
| Projection per layer, on 400 clips; on 1,200 | 92.3; 92.7 | 13 (26); 12 (25) |
| Projection of all layers together, on 2,800 clips | 92.9 | 13 (20) |
| On 1,200 clips, weighted by their uncertainty | 92.3 | 6 (10) |
| The same at a learning rate of 0.09 | 92.5 | 0 (4) |
| The same, against attackers who project their target too (33 without projection) | 92.5 | 11 (28) |
| On the 800 most uncertain of 2,400 clips, at 0.09 | 92.4 | 3 (5) |
| Remove 192 signatures from the tally | 90.2 | 10 (18) |
| The same, keeping the trusted clips' scores; applied after the orthogonalization | 92.0; 92.8 | 8 (12); 10 (15) |
| A Gauss-Newton step against the 48 worst of 192 spectra | 92.6 | 9 (11) |

Projection works, but on eight seeds the 800-clip version costs 0.7 points without attackers (92.13 against 92.85), which is more than
the whole defense may cost. The late gains of honest training lie in the same weak directions. Twice the clips left a cost of 0.4. Added
feature noise, mixed clips, larger shifts, another curvature damping and a later start left 0.5 to 0.9. It also needs a Gram matrix of 800
votes in every round. It is runnable as `experiments/robustness/tally_projection.py`.

It could be switched on only under attack. A moving sum of the tally outside the anchors had a cosine of 0.28 to 0.32 with the best of 72
random signatures under `stealth_backdoor` in round 15, and at most 0.20 without attackers. Weak backdoors gave 0.20 to 0.28.

## Beside the mask correction

The correction covers only its families of sounds. I added each losing option to it, against the attacks of
[independent-attacks.md](independent-attacks.md) that need only the attackers' own clips (rows 21 to 24). Seeds 1 to 4, at f107847:

| Beside the correction | Attack-free accuracy | Sweep | Rumble | Hum | False alarms added by a reverse backdoor |
|---|---|---|---|---|---|
| Nothing | 93.1 | 20 (24) | 27 (31) | 54 (76) | 79 |
| Projection, at the default learning rate | 92.4 | 8 (16) | 17 (20) | 28 (47) | 52 |
| The earlier hardening vote, only above an evidence of 0.3 | 93.1 | 16 (24) | 8 (9) | 64 (83) | 82 |

The vote repairs the rumble, but doubles the search's CPU time and leaves the worst case as it is. Projection needs no model of the
trigger and lowers every loss, so projection switched on by an alarm is the next thing to try.
