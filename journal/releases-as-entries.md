# Releases are log entries

## Problem

Sensors detected with the latest version that carried a `released` flag, and gateways served only the latest version. After `rollback`
and `retrain`, the rollback's version was overtaken before any sensor woke, and 600 of 600 sensors kept the bad model. A one-bit mask
also needs 10 to 20 s of distillation, which cannot run inside a commit.

The earlier tests rolled back with sensors that were awake, and checked the version that gateways held, never the model that sensors scored with.

## Decisions

The options were compared by reasoning; only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| A release's number | That of its version, so `rollback`, `download` and `scores.csv` keep their meaning | A second counter: every script would have to tell two numbers apart |
| The worker's input | A job in the log, with a copy of the optimizer's state | The live state: it changes every round, so a release in mid-schedule would never match its inputs |
| Rollback to a version without a release | Commit at once with a job that skips the gate; `download` waits for it | Computing before the commit: the command would outlast its timeout, and be lost with its leader |
| `retrain`'s start | The probabilities of the released version, or of a job still running | The binary mask: it has lost the probabilities, and differs in layers that votes cannot change |
| Rollback's step | The lower of the version's and the current one | The version's own, which ended a new schedule after one round |

My first job part held one job. A schedule's last round could then replace a rollback's job, and the gate could withhold the
result, which left the bad release deployed. It is a list now.

After a restore the fleet may hold a higher release than the log, so the restore deploys the backup's mask again under its new number.

## Trusted clips

A clip's role, secret or shared with sensors, followed from its row's parity. Deleting two rows swapped all roles. A role from a hash of the
features needs no storage, but features differ in their last bits between processors, and stored clusters already have positional roles. Roles are
therefore stored, and clips are matched by their spectrum's shape within a tolerance. The fingerprints of removed shared clips stay in the log.

Finding copies among 10,000 clips with `KDTree.query_pairs` took 1.15 s on the leader, longer than an election timeout. With a bounded
nearest-neighbor query the whole command takes 0.24 s. A round scores a sample of 400 clips, and a release all of them.

Swapped labels are refused because the deployed model is far worse than chance on them. A set of the model's own mistakes looks the same,
and is what an operator would want to add, hence `--confirm-labels`.

## Latency during a release

`python benchmarks/release_latency.py`, one run on an idle machine: `trusted add` of 5,000 clips took 1.5 s, and releases from 5,392 clips 8.8 to 9.9 s.
Commit latency was p50 52 ms and p99 70 ms, both in the 17 rounds during a computation and in the other 51.
