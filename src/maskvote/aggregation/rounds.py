"""One training round; the only learning module that gateways and the cloud call.

prepare_round (cloud) -> summarize_district (gateways) -> build_probes (cloud) -> filter_district (gateways)
-> complete_round (cloud). Every step is deterministic and independent of arrival order.
"""

import hashlib

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.district_tier import filter_districts
from maskvote.aggregation.drift import add_tally, decode_drift, encode_drift
from maskvote.aggregation.history import decode_history, record_round, select_rows
from maskvote.aggregation.outlier_filter import FilterResult
from maskvote.aggregation.pseudo_counts import PseudoCounts
from maskvote.aggregation.reference_vectors import compute_reference_vectors
from maskvote.aggregation.reports import Reports, TallyDecoder, collect_reports
from maskvote.aggregation.round_messages import (
    DistrictSummary,
    DistrictTally,
    DistrictVotes,
    Guidance,
    Probes,
    RoundPlan,
    validate_summary,
    validate_tally,
)
from maskvote.aggregation.round_state import (
    LearningState,
    RoundDiagnostics,
    initialize_state,
    resize_state,
    restart_schedule,
    roll_back_state,
)
from maskvote.aggregation.sampling import compute_sample_share, summarize_district
from maskvote.aggregation.sensor_tier import build_probes, filter_district
from maskvote.aggregation.step_veto import MIN_VETO_STRICTNESS, evaluate_step
from maskvote.aggregation.voter_scores import VoterScores, decode_voter_scores, encode_voter_scores
from maskvote.model.clips import LabelledClips
from maskvote.model.settings import TrainingSettings
from maskvote.release.gate import ReleaseDecision, evaluate_release
from maskvote.training.optimizer import (
    apply_posterior,
    create_publication,
    is_schedule_finished,
    prepare_step,
)

__all__ = [
    "DistrictSummary",
    "DistrictTally",
    "DistrictVotes",
    "LearningState",
    "Probes",
    "RoundDiagnostics",
    "RoundPlan",
    "TallyDecoder",
    "VoterScores",
    "build_probes",
    "complete_round",
    "decide_round",
    "filter_district",
    "get_district_history",
    "get_public_plan",
    "get_public_probes",
    "initialize_state",
    "prepare_round",
    "record_voters",
    "resize_state",
    "restart_schedule",
    "roll_back_state",
    "summarize_district",
    "validate_summary",
    "validate_tally",
]

# A vote with less trust is reported as distrusted. Honest votes often keep only half of their weight.
DISTRUST_LIMIT = 0.25


def prepare_round(
    settings: TrainingSettings, state: LearningState, trusted: LabelledClips, round_number: int
) -> RoundPlan:
    """Compute everything that does not depend on the votes of `round_number`."""
    prepare_step(settings, state.optimizer, trusted)
    participation_rates = decode_history(state.sensor_history)["participation_rate"]
    mean_participation_rate = float(participation_rates.mean()) if len(participation_rates) else 0.0
    if settings.rule == "mean":
        return RoundPlan(round_number, mean_participation_rate, 0.0, b"")
    sample_share = compute_sample_share(state.voter_count or len(participation_rates) // 2)
    sample_key = hashlib.sha256(msgspec.msgpack.encode(state.optimizer)).digest()[:16]
    votes = compute_reference_vectors(settings, state.publication, trusted)
    vectors = (votes.anchors, votes.trusted_vote, votes.recovery_vote)
    guidance = Guidance(*(vector.astype("<f4").tobytes() for vector in vectors))
    return RoundPlan(round_number, mean_participation_rate, sample_share, sample_key, guidance)


def get_public_plan(plan: RoundPlan) -> RoundPlan:
    """Return the part of `plan` that gateways need."""
    return msgspec.structs.replace(plan, guidance=Guidance())


def get_public_probes(probes: Probes) -> Probes:
    """Return the part of `probes` that gateways need."""
    return msgspec.structs.replace(probes, sample_payloads=b"", next_drift=b"")


def get_district_history(state: LearningState, sensor_indexes: NDArray[np.int64]) -> bytes:
    """Return the history rows of a district's roster, in the order of `sensor_indexes`."""
    return select_rows(decode_history(state.sensor_history), np.asarray(sensor_indexes, np.int64)).tobytes()


def advance_state(
    settings: TrainingSettings,
    state: LearningState,
    pseudo_counts: PseudoCounts,
    vote_count: int,
    trusted: LabelledClips,
    cloud_vote: bytes = b"",
    strictness: float = 0.0,
) -> tuple[LearningState, ReleaseDecision]:
    """Take one optimizer step and apply the release gate. Without any weight, the mask stays as it is."""
    tally = 2 * pseudo_counts.compute_posterior_mean() - 1
    if cloud_vote:
        tally += np.frombuffer(cloud_vote, "<f4")
    probabilities = (tally + 1) / 2 if pseudo_counts.total.any() else None
    optimizer = apply_posterior(settings, state.optimizer, probabilities, trusted, vote_count)
    publication = create_publication(settings, optimizer, trusted)
    lowest_error = None
    if strictness >= MIN_VETO_STRICTNESS:
        is_vetoed, lowest_error = evaluate_step(
            settings, state.publication, publication, trusted, state.lowest_error
        )
        if is_vetoed:
            optimizer = apply_posterior(settings, state.optimizer, None)
            publication = create_publication(settings, optimizer, trusted)
    decision = evaluate_release(settings, state.release, publication, trusted)
    next_state = msgspec.structs.replace(
        state,
        optimizer=optimizer,
        publication=publication,
        is_released=decision.is_released,
        is_finished=is_schedule_finished(settings, optimizer),
        release=decision.state,
        lowest_error=lowest_error,
    )
    return next_state, decision


def _create_diagnostics(
    reports: Reports, result: FilterResult, decision: ReleaseDecision, district_count: int
) -> RoundDiagnostics:
    kept_shares = reports.kept_shares * result.trust
    district_trust = np.full(district_count, 255, np.uint8)
    district_trust[reports.districts] = np.rint(255 * kept_shares)
    return RoundDiagnostics(
        decision.accuracy,
        district_trust.tobytes(),
        float(np.average(kept_shares, weights=reports.full_masses)) if len(kept_shares) else 1.0,
        int(np.count_nonzero(reports.trust * result.trust[reports.voter_rows] < DISTRUST_LIMIT)),
        decision.note,
        tuple(reports.districts[reports.has_failed_audit].tolist()),
    )


def _update_drift(
    settings: TrainingSettings, state: LearningState, plan: RoundPlan, probes: Probes, result: FilterResult
) -> bytes:
    if not probes.next_drift:
        return state.drift
    drift = decode_drift(probes.next_drift, settings.vote_bit_count)
    anchors = plan.guidance.decode_anchors(settings.vote_bit_count)
    return encode_drift(add_tally(drift, result.pseudo_counts.compute_mean_vote(), anchors))


def decide_round(
    settings: TrainingSettings,
    state: LearningState,
    plan: RoundPlan,
    probes: Probes,
    tallies: dict[int, DistrictTally],
    voters: dict[int, NDArray[np.int64]],
    sensor_districts: NDArray[np.int64],
    trusted: LabelledClips,
    decoder: TallyDecoder | None = None,
) -> tuple[LearningState, RoundDiagnostics, VoterScores]:
    """Filter the districts' validated `tallies` and update the mask. The sensor history stays as it is."""
    reports = collect_reports(settings, state, plan, probes, tallies, voters, sensor_districts, decoder)
    result = filter_districts(state, plan, probes, reports)
    next_state, decision = advance_state(
        settings,
        state,
        result.pseudo_counts,
        len(reports.sensor_indexes),
        trusted,
        plan.guidance.cloud_vote,
        probes.strictness,
    )
    # The clipped tally of a gateway that fails the audit still counts, but the failure goes on its record.
    recorded_trust = result.trust * ~reports.has_failed_audit
    next_state = msgspec.structs.replace(
        next_state,
        district_history=record_round(
            state.district_history, reports.districts, result.scores, recorded_trust
        ),
        drift=_update_drift(settings, state, plan, probes, result),
        triggers=plan.guidance.triggers,
        coverage=reports.coverage,
        voter_count=len(reports.sensor_indexes),
    )
    diagnostics = _create_diagnostics(reports, result, decision, len(decode_history(state.district_history)))
    return next_state, diagnostics, encode_voter_scores(reports.sensor_indexes, reports.scores, reports.trust)


def record_voters(state: LearningState, voter_scores: VoterScores) -> LearningState:
    """Add a decided round to the sensor history. The cloud does this after it has published the version."""
    history = record_round(state.sensor_history, *decode_voter_scores(voter_scores))
    return msgspec.structs.replace(state, sensor_history=history)


def complete_round(
    settings: TrainingSettings,
    state: LearningState,
    plan: RoundPlan,
    probes: Probes,
    tallies: dict[int, DistrictTally],
    voters: dict[int, NDArray[np.int64]],
    sensor_districts: NDArray[np.int64],
    trusted: LabelledClips,
) -> tuple[LearningState, RoundDiagnostics]:
    """Run decide_round and record_voters."""
    next_state, diagnostics, voter_scores = decide_round(
        settings, state, plan, probes, tallies, voters, sensor_districts, trusted
    )
    return record_voters(next_state, voter_scores), diagnostics
