"""Builds summary.json. Its keys are:

- `committed_rounds`, `delayed_rounds`: voting rounds.
- `balanced_accuracy`, `leak_recall`, `false_positive_rate`, `leak_recall_at_1pct_false_positives`,
  `worst_district_accuracy`, `uncertain_rate`: percent, of `model.maskvote`; null unless the test clips have
  both labels; absent in a load test.
- `held_out`: with recordings: the first three on the sensors that did not train, their 95% `intervals`, and
  `sensor_count`, `clip_count`, `unnamed_clip_count` and `excluded_clip_count`.
- `initial_balanced_accuracy`, `roc_curve`, `district_results`, `leak_recall_by_kind`,
  `false_positive_rate_by_sound`: of version 0; pairs of false-positive rate and recall; breakdowns. A
  district with one label has no accuracy, and is not the worst.
- `release_number`, `release_note`, `approval_reason`, `sensors_with_final_version`,
  `release_share_by_district`: the last release; why the gate withheld a later one; why it awaited approval,
  which `simulate` always gives; the sensors that hold it, and their percentage by district.
- `weight_count`, `mask_bit_count`, `vote_bit_count`: of the network, a release and a vote.
- `release_size_bytes`: the last release's mask, coded against version 0.
- `honest_suspect_count`, `attacker_suspect_count`: sensors on the final suspect list; `*_district_count`
  counts districts.
- `radio_seconds_mean`, `_max`, `_worst_hour`: per honest sensor, over the whole run: until the last sensor
  holds the release and has polled. `schedules` also has the mean at the end of `training_duration_s`.
- `radio_seconds_per_month`: per honest sensor, in 30 days: the last schedule's mean, and the remaining days
  of a sample of the fleet, with nightly reports (month.py); null after a stall.
- `listening_seconds_mean`, `rollout_seconds_mean`: parts of that mean.
- `channel_occupancy_max`: the busiest channel's airtime in any period, rollout included. Collisions can take
  it above 1.
- `gateway_duty_cycle_max`: the highest share of any 3,600 s in which one gateway transmitted. Duplicates
  count as the network's.
- `training_duration_s`: simulated time from the first datagram until 99% of the sensors hold the release;
  null if they never do.
- `votes_acknowledged`, `_saved`, `_counted`, `_reported_uncounted`: distinct (round, sensor) pairs. The last
  were late or lost, or their district had no report.
- `votes_unaccounted`, `votes_pending`: acknowledged without an outcome: a violation; or still open when the
  run stalled.
- `commit_latency_s`, `phase_latency_s`: from a round's last deadline until each gateway without a fault holds
  the version; its phases.
- `backhaul_bytes_per_round`, `serving_cpu_seconds`, `processes`, `counters`: costs by role. Bytes exclude
  TLS; memory includes shared pages.
- `attacks`, `faults`, `promises`, `violations`, `stall_reason`, `wall_seconds`: as named.
- `rounds`: per version: `version`, `mask_sha256`, `reporting_gateways` (`used_gateways` answered first),
  `votes_counted`, `attacker_votes_counted`, `channel_occupancy`, cumulative `radio_seconds_mean`, and
  `balanced_accuracy` of its keep probabilities on up to 10,000 test clips.
- `schedules`: one, unless a benchmark has retrained: its `start_version`, `start_s`, `end_s`,
  `release_number`, `duration_to_release_s`, `duration_to_50_percent_s`, `training_duration_s`,
  `radio_seconds_mean`, `radio_seconds_mean_at_99_percent` and accuracies.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from maskvote.cloud.api.views import Suspects
from maskvote.cloud.rounds.releaser import APPROVAL_NOTE
from maskvote.model.mask import compute_mask_hash
from maskvote.model.model_file import Model
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.keys import parse_node_name
from maskvote.protocol.model_codec import encode_release_levels
from maskvote.protocol.versions import compute_version_hash
from maskvote.simulation.cluster.fork_server import ProcessExit
from maskvote.simulation.cluster.observed_state import ObservedState
from maskvote.simulation.history.checker import PROMISES, Verdict
from maskvote.simulation.history.records import FaultChanged, ReportRequested
from maskvote.simulation.radio_use import RadioUse, measure_radio_use
from maskvote.simulation.round_driver import RoundTiming
from maskvote.simulation.run_plan import RunPlan
from maskvote.simulation.schedules import ScheduleRun, find_last_training, summarize_schedule
from maskvote.simulation.scoring import ACCURACY_KEYS, ScoredClips, summarize_scores
from maskvote.simulation.sensor_driver import Period

SUMMARY_FORMAT = 1


@dataclass(frozen=True)
class Measurements:
    """What the controller measured beside the history. `exits` and `counters` are by role."""

    observed: ObservedState
    timings: Mapping[int, RoundTiming]
    periods: Sequence[Period]
    training_duration_s: float | None
    serving_cpu_s: Mapping[str, float]
    exits: Mapping[str, Sequence[ProcessExit]]
    counters: Mapping[str, Counter[str]]
    gateway_backhaul_bytes: Sequence[int]
    accuracies: Mapping[int, float | None]  # by version
    model: Model
    scored_clips: ScoredClips | None
    suspects: Suspects | None
    schedules: Sequence[ScheduleRun]
    earlier_scored_clips: Sequence[ScoredClips | None]  # of each schedule but the last
    idle_month_s: float | None  # a sensor's radio time in the rest of the last schedule's month


def _summarize_model(plan: RunPlan, measurements: Measurements) -> dict[str, Any]:
    settings, release, verdict = (
        plan.parameters.settings,
        measurements.observed.release,
        measurements.observed.verdict,
    )
    note, is_deployed = verdict.note if verdict else "", measurements.observed.is_verdict_deployed
    base = measurements.observed.genesis.publication.levels
    encoded_mask = release and encode_release_levels(settings, release.publication.levels, base)
    result = {
        "weight_count": settings.weight_count,
        "mask_bit_count": settings.mask_bit_count,
        "vote_bit_count": settings.vote_bit_count,
        "release_number": release.number if release else None,
        "release_mask_sha256": compute_mask_hash(release.publication) if release else None,
        "release_size_bytes": len(encoded_mask) if encoded_mask else None,
        "release_note": "" if is_deployed else note,
        "approval_reason": note.removeprefix(f"{APPROVAL_NOTE}: ") if is_deployed else "",
    }
    if plan.is_load_test:
        return result
    return result | {
        "initial_balanced_accuracy": measurements.accuracies.get(0),
        **summarize_scores(plan, measurements.scored_clips),
    }


def _summarize_attacks(plan: RunPlan, suspects: Suspects | None) -> dict[str, Any]:
    adversary = plan.availability.adversary
    attacked = {*adversary.sensor_districts[adversary.is_attacker].tolist(), *adversary.lying_districts}
    attacked_names = {plan.district_names[district] for district in attacked}
    is_listed_attacker = adversary.is_attacker.take(
        [row.index for row in suspects.sensors] if suspects else [], mode="clip"
    )
    listed_names = {row.district_id for row in suspects.districts} if suspects else set()
    counts = {
        "honest_suspect_count": int((~is_listed_attacker).sum()),
        "attacker_suspect_count": int(is_listed_attacker.sum()),
        "honest_suspect_district_count": len(listed_names - attacked_names),
        "attacked_suspect_district_count": len(listed_names & attacked_names),
    }
    attacks = [
        {
            "kind": team.attack.kind,
            "evasion": team.attack.evasion,
            "start_round": team.attack.start_round,
            "end_round": team.attack.end_round,
            "sensors": len(team.sensor_indexes),
            "lying_gateways": len(team.lying_districts),
        }
        for team in adversary.teams
    ]
    return {
        "attacks": attacks,
        "attacked_district_count": len(attacked),
        **(counts if suspects else dict.fromkeys(counts)),
    }


def _compute_percentiles(values: Sequence[float]) -> dict[str, float | None]:
    if not values:
        return dict.fromkeys(("p50", "p99", "max"))
    median, tail, maximum = np.percentile(values, [50, 99, 100]).round(6).tolist()
    return {"p50": median, "p99": tail, "max": maximum}


def _list_commit_latencies(measurements: Measurements, round_number: int) -> list[float]:
    deadline_s = measurements.timings[round_number].deadline_s
    held_times_s = measurements.observed.held_times_s[round_number]
    return [] if deadline_s is None else [time_s - deadline_s for time_s in held_times_s]


def _summarize_latency(measurements: Measurements) -> dict[str, Any]:
    phases: dict[str, list[float]] = {"collect": [], "report": [], "commit": [], "publish": []}
    latencies = []
    for number, timing in measurements.timings.items():
        latencies += (round_latencies := _list_commit_latencies(measurements, number))
        milestones = measurements.observed.milestone_times_s[number]
        if (
            timing.deadline_s
            and round_latencies
            and {"round_proposed", "entry_committed"} <= milestones.keys()
        ):
            bounds = [
                timing.started_s,
                timing.deadline_s,
                milestones["round_proposed"],
                milestones["entry_committed"],
            ]
            for values, duration_s in zip(
                phases.values(), np.diff([*bounds, timing.deadline_s + max(round_latencies)]), strict=True
            ):
                values.append(float(duration_s))
    phase_latencies = {phase: _compute_percentiles(values) for phase, values in phases.items()}
    return {"commit_latency_s": _compute_percentiles(latencies), "phase_latency_s": phase_latencies}


def _list_rounds(
    plan: RunPlan, verdict: Verdict, measurements: Measurements, radio: RadioUse
) -> list[dict[str, Any]]:
    rows, released = [], {entry.release.number for entry in verdict.history.entries.values() if entry.release}
    asked = defaultdict(set)
    for source, request in verdict.history.iterate_records(ReportRequested):
        asked[request.round_number].add(parse_node_name(source.name)[1])
    for entry in verdict.rounds:
        # A district's primary and standby both report, and the round uses whichever answers first.
        used, districts = set(entry.record.list_reporting_gateways()), entry.registry.topology.districts
        primaries = {
            districts[index].primary for index in entry.record.reporters | entry.record.empty_reporters
        }
        live = primaries & measurements.observed.commit_gateways.get(entry.version.number, frozenset())
        version, record, counted = entry.version, entry.record, decode_bitmap(entry.record.counted)
        latencies = _list_commit_latencies(measurements, version.number)
        row = {
            "version": version.number,
            "mask_sha256": compute_mask_hash(version.publication),
            "version_sha256": compute_version_hash(version).hex(),
            "reporting_gateways": len(asked[version.number] & live | used),
            "used_gateways": len(used),
            "balanced_accuracy": measurements.accuracies.get(version.number),
            "radio_seconds_mean": float(radio.cumulative_s[version.number]),
            "listening_seconds_mean": float(radio.cumulative_listening_s[version.number]),
            "votes_counted": len(counted),
            "attacker_votes_counted": int(
                plan.availability.adversary.is_attacker.take(counted, mode="clip").sum()
            ),
            "channel_occupancy": float(radio.occupancies[version.number]),
            "is_delayed": record.was_delayed or measurements.timings[version.number].is_delayed,
            "is_released": version.number in released,
            "commit_latency_s": round(max(latencies), 6) if latencies else None,
        }
        if plan.is_load_test:
            del row["balanced_accuracy"]
        rows.append(row)
    return rows


def _list_schedules(plan: RunPlan, verdict: Verdict, measurements: Measurements) -> list[dict[str, Any]]:
    rows, schedules = [], measurements.schedules
    all_scored = [*measurements.earlier_scored_clips, measurements.scored_clips]
    for schedule, scored in zip(schedules, all_scored, strict=True):
        row, scores = (
            summarize_schedule(plan, verdict, schedule, schedule is schedules[-1]),
            summarize_scores(plan, scored),
        )
        rows.append(row if plan.is_load_test else row | {key: scores[key] for key in ACCURACY_KEYS})
    return rows


def _summarize_processes(exits: Sequence[ProcessExit]) -> dict[str, float]:
    memory_mb = [result.peak_memory_bytes / 1e6 for result in exits] or [0.0]
    return {
        "process_count": len(exits),
        "cpu_seconds": round(sum(result.cpu_s for result in exits), 3),
        "peak_memory_mb_median": round(float(np.median(memory_mb)), 1),
        "peak_memory_mb_max": round(max(memory_mb), 1),
    }


def _count_release_holders(verdict: Verdict, observed: ObservedState) -> int:
    numbers = verdict.history.tables["releases"]["version"]
    return int(np.count_nonzero(numbers == observed.release.number)) if observed.release else 0


def _compute_release_shares(plan: RunPlan, verdict: Verdict, observed: ObservedState) -> dict[str, float]:
    """Return the percentage of each district's sensors that hold the last release."""
    if observed.release is None:
        return {}
    rows, districts = verdict.history.tables["releases"], plan.availability.adversary.sensor_districts
    is_holder = np.zeros(len(districts), np.bool_)
    is_holder[rows["sensor"][rows["version"] == observed.release.number]] = True
    shares = np.bincount(districts, is_holder) / np.maximum(1, np.bincount(districts))
    return dict(zip(plan.district_names, (100 * shares).tolist(), strict=False))


def build_summary(plan: RunPlan, verdict: Verdict, measurements: Measurements) -> dict[str, Any]:
    """Return every key but `wall_seconds`, `skipped_seconds` and `stall_reason`."""
    is_honest, airtime, votes = ~plan.availability.adversary.is_attacker, verdict.airtime, verdict.votes
    radio = measure_radio_use(plan, verdict, measurements.periods, measurements.observed.version.number)
    rounds, backhaul_bytes = (
        _list_rounds(plan, verdict, measurements, radio),
        measurements.gateway_backhaul_bytes,
    )
    delayed = {row["version"] for row in rounds if row["is_delayed"]}
    delayed.update(number for number, timing in measurements.timings.items() if timing.is_delayed)
    round_count, started_s = (
        max(1, len(rounds)),
        min((record.time_s for _, record in verdict.history.iterate_records(FaultChanged)), default=0.0),
    )
    schedules, idle_month_s = _list_schedules(plan, verdict, measurements), measurements.idle_month_s
    schedule_s = schedules[find_last_training(measurements.schedules)]["radio_seconds_mean"]
    return {
        "format": SUMMARY_FORMAT,
        "seed": plan.scenario.seed,
        "sensors": len(is_honest),
        "districts": len(plan.district_names),
        "attackers": int((~is_honest).sum()),
        "committed_rounds": len(rounds),
        "delayed_rounds": len(delayed),
        "round_period_s": plan.parameters.round_period_s,
        "cohort_size": plan.parameters.cohort_size,
        **_summarize_model(plan, measurements),
        **_summarize_attacks(plan, measurements.suspects),
        "radio_seconds_mean": float(airtime.total[is_honest].sum() / max(1, is_honest.sum())),
        "radio_seconds_max": float(airtime.total[is_honest].max(initial=0)),
        "radio_seconds_worst_hour": float(airtime.worst_hour[is_honest].max(initial=0)),
        "radio_seconds_per_month": None if idle_month_s is None else round(schedule_s + idle_month_s, 6),
        "channel_occupancy_max": float(radio.occupancies.max()),
        "gateway_duty_cycle_max": min(1.0, verdict.max_duty_cycle),
        "listening_seconds_mean": float(radio.cumulative_listening_s[-1]),
        "rollout_seconds_mean": radio.rollout_s,
        "rollout_channel_occupancy": float(radio.occupancies[-1]),
        "training_duration_s": measurements.training_duration_s,
        "sensors_with_final_version": _count_release_holders(verdict, measurements.observed),
        "release_share_by_district": _compute_release_shares(plan, verdict, measurements.observed),
        "votes_acknowledged": votes.acknowledged,
        "votes_saved": votes.saved,
        "votes_counted": votes.counted,
        "votes_reported_uncounted": votes.reported_uncounted,
        "votes_unaccounted": votes.unaccounted,
        "votes_pending": votes.pending,
        "uncompared_rounds": verdict.uncompared_rounds,
        **_summarize_latency(measurements),
        "backhaul_bytes_per_round": {
            "gateway_median": round(float(np.median(backhaul_bytes)) / round_count),
            "gateway_max": round(max(backhaul_bytes) / round_count),
            "cloud_total": round(count_backhaul_bytes(measurements.counters["cloud"]) / round_count),
        },
        "serving_cpu_seconds": dict(measurements.serving_cpu_s),
        "processes": {role: _summarize_processes(exits) for role, exits in measurements.exits.items()},
        "counters": {
            role: dict(sorted(counters.items())) for role, counters in measurements.counters.items()
        },
        "faults": [
            {
                "node": record.node,
                "action": record.action,
                "change": record.change,
                "round": record.round_number,
                "time_s": round(record.time_s - started_s, 3),
            }
            for _, record in verdict.history.iterate_records(FaultChanged)
        ],
        "promises": [
            {
                "name": name,
                "statement": statement,
                "is_kept": all(row.promise != name for row in verdict.violations),
            }
            for name, statement in PROMISES.items()
        ],
        "violations": [str(violation) for violation in verdict.violations],
        "schedules": schedules,
        "rounds": rounds,
    }


def count_backhaul_bytes(counters: Counter[str]) -> int:
    return counters["backhaul_bytes_sent"] + counters["backhaul_bytes_received"]
