"""The robust rule (robustness.md): probes from a sample, and one trust function at both tiers."""

from collections.abc import Mapping
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation import probe_messages, suspects
from maskvote.aggregation.audit import AuditedVoters, audit_tallies
from maskvote.aggregation.calibration import Sample
from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.contested_districts import assess_contest, count_replacement_votes
from maskvote.aggregation.prior_vote import compute_prior_vote
from maskvote.aggregation.probe_fitting import ProbeFit, fit_probes, update_drift
from maskvote.aggregation.probes import RowPriors, compute_majority_risk, compute_trust
from maskvote.aggregation.pseudo_counts import PseudoCounts, count_votes
from maskvote.aggregation.reference_vectors import ReferenceVectors, compute_reference_vectors
from maskvote.aggregation.rule import DistrictVotes, FirstPass, RoundContext, RoundPlan, RoundResult, Voters
from maskvote.aggregation.rule_state import RuleState, decode_rule_state, encode_rule_state
from maskvote.aggregation.sampling import SamplePlan
from maskvote.aggregation.tally import build_tally, decode_tally, validate_tally
from maskvote.aggregation.tolerance import Tolerance, compute_tolerance
from maskvote.aggregation.vote_matrix import VoteMatrix, build_vote_matrix
from maskvote.aggregation.weights import (
    VoteWeights,
    compute_vote_weights,
    concatenate_voters,
    count_invited_votes,
    limit_district_weights,
)
from maskvote.model.network import Floats
from maskvote.model.settings import TrainingSettings
from maskvote.training.cohort import STRATUM_COUNT, Indexes
from maskvote.training.vote import decode_votes

# A vote with less trust is reported as distrusted. Honest votes often keep only half of their weight.
DISTRUST_LIMIT = 0.25


@dataclass(frozen=True)
class _Preparation:
    state: RuleState
    invited: NDArray[np.float64]
    sensors_per_vote: Floats  # by cell
    references: ReferenceVectors
    tolerance: Tolerance
    sample_plan: SamplePlan
    review_prior: Floats | None


@dataclass(frozen=True)
class _FirstFit:
    """`rows` finds the votes of `fit.sample` by sensor."""

    fit: ProbeFit
    weights: VoteWeights
    rows: dict[int, int]

    def find_rows(self, sensor_indexes: Indexes) -> Indexes:
        """Return each sensor's row, or -1 if the first pass did not reveal its vote."""
        return np.array([self.rows.get(index, -1) for index in sensor_indexes.tolist()], np.int64)


@dataclass(frozen=True)
class RobustRule:
    """An AggregationRule."""

    settings: TrainingSettings
    config: RuleConfig

    def prepare_round(self, context: RoundContext) -> RoundPlan:
        invited = count_invited_votes(context)
        share = self.config.sample_size / max(self.config.sample_size, float(invited.sum()))
        state = decode_rule_state(context.rule_state, self.settings.vote_bit_count, len(invited))
        cell_sizes = np.bincount(context.sensor_cells[context.sensor_cells >= 0], minlength=invited.size)
        preparation = _Preparation(
            state,
            invited,
            np.divide(
                cell_sizes, invited.ravel(), np.ones(invited.size, np.float32), where=invited.ravel() > 0
            ),
            compute_reference_vectors(self.config, self.settings, context.publication, context.trusted),
            compute_tolerance(self.config, state.districts, context.sensor_cells),
            SamplePlan(context.secret, share),
            compute_prior_vote(self.settings, context.publication, context.trusted, is_review=True)
            if context.merges_strata
            else None,
        )
        return RoundPlan(context, msgspec.msgpack.encode(preparation.sample_plan), share, preparation)

    def summarize_district(self, plan_message: bytes, votes: DistrictVotes) -> bytes:
        sample_plan = msgspec.msgpack.decode(plan_message, type=SamplePlan)
        return votes.payloads[sample_plan.mark_revealed(votes.sensor_indexes)].tobytes()

    def validate_summary(self, plan: RoundPlan, voters: Indexes, summary: bytes) -> None:
        vote_count = np.count_nonzero(plan.private.sample_plan.mark_revealed(voters))
        if len(summary) != (expected_size := vote_count * self.settings.vote_size_bytes):
            raise ValueError(f"the summary has {len(summary)} bytes, expected {expected_size}")

    def fit_probes(self, plan: RoundPlan, summaries: Mapping[int, bytes], voters: Voters) -> FirstPass:
        sample_plan, indexes = plan.private.sample_plan, concatenate_voters(voters)
        indexes = indexes[sample_plan.mark_revealed(indexes)]
        payloads = self._join_payloads([summaries[district] for district in sorted(voters)])
        weights = self._compute_weights(plan, voters)
        fit = self._fit_sample(plan, weights, indexes, self._decode_payloads(plan, indexes, payloads))
        districts = plan.context.sensor_cells[indexes] // STRATUM_COUNT
        return FirstPass(
            plan,
            probe_messages.encode_shared_probes(sample_plan, fit.gateway_probes, plan.context.merges_strata),
            probe_messages.encode_district_probes(weights.cells, fit, districts),
            _FirstFit(fit, weights, {index: row for row, index in enumerate(indexes.tolist())}),
        )

    def tally_district(self, shared_probes: bytes, district_probes: bytes, votes: DistrictVotes) -> bytes:
        sample_plan, probes, merges_strata = probe_messages.decode_shared_probes(
            shared_probes, self.settings.vote_bit_count
        )
        votes = votes.merge_strata() if merges_strata else votes
        weights, known = probe_messages.decode_district_probes(district_probes, len(probes.directions))
        _, rows, known_rows = np.intersect1d(votes.sensor_indexes, known["index"], True, True)
        priors = np.zeros(len(votes.sensor_indexes), known.dtype)
        priors[rows] = known[known_rows]
        is_late = sample_plan.mark_revealed(votes.sensor_indexes)
        is_late[rows] = False
        shares = np.eye(STRATUM_COUNT, dtype=np.float32)[votes.strata]

        def get_trust(chunk: Indexes, values: Floats) -> Floats:
            chunk_priors = RowPriors(
                shares[chunk], priors["self_terms"][chunk], np.zeros(len(chunk), np.float32)
            )
            return compute_trust(self.config, probes, values, chunk_priors).trust

        return build_tally(self.settings, votes, weights, get_trust, votes.payloads[is_late].tobytes())

    def validate_tally(self, first_pass: FirstPass, voters: Indexes, tally: bytes) -> None:
        revealed = voters[first_pass.plan.private.sample_plan.mark_revealed(voters)]
        late_count = int(np.count_nonzero(first_pass.private.find_rows(revealed) < 0))
        validate_tally(self.settings, tally, len(voters), late_count)

    def combine_tallies(
        self, first_pass: FirstPass, tallies: Mapping[int, bytes], voters: Voters
    ) -> RoundResult:
        plan, config, districts = first_pass.plan, self.config, np.array(sorted(voters), np.int64)
        preparation: _Preparation = plan.private
        decoded = [decode_tally(tallies[district]) for district in districts.tolist()]
        weights, indexes = self._compute_weights(plan, voters), concatenate_voters(voters)
        cells, is_revealed = (
            plan.context.sensor_cells[indexes],
            preparation.sample_plan.mark_revealed(indexes),
        )
        late_payloads = self._join_payloads([tally.late_payloads for tally in decoded])
        fit = self._refit_sample(first_pass, weights, indexes[is_revealed], late_payloads)
        rows = np.repeat(np.arange(len(districts)), [len(tally.trust) for tally in decoded])
        final, first = (entry.cells.ravel()[cells] for entry in (weights, first_pass.private.weights))
        audited = AuditedVoters(rows, cells % STRATUM_COUNT, final, first, is_revealed)
        records = weights.districts
        reputations = records["reputation"][districts].astype(np.float32)
        contest = assess_contest(config, fit, records[cells[is_revealed] // STRATUM_COUNT])
        reports = audit_tallies(decoded, audited, contest.fit, plan.sample_share, reputations)

        assessment = compute_trust(config, fit.probes, reports.mean_votes, reports.priors)
        # A minimum and not a product, or a district with one voter would lose its weight twice.
        masses = np.minimum(reports.masses, assessment.trust * weights.masses[districts])
        pseudo_counts = count_votes(reports.mean_votes, masses)
        pseudo_counts += count_replacement_votes(config, self.settings, plan, contest, pseudo_counts.total)

        records["reputation"][districts] = assessment.reputations
        is_refused = reports.has_failed | (assessment.deviations > config.outlier_score)
        suspects.record_reports(records, districts, is_refused)
        # A removed district stays in the drift, or its gateway could forge again as soon as that has decayed.
        state, mean_vote = (
            preparation.state,
            count_votes(reports.mean_votes, reports.masses).compute_mean_vote(),
        )
        evidence = suspects.excuse_substitute_votes(
            config, fit.assessment, fit.sample.votes, preparation.references.substitute_votes
        )
        sensors = suspects.record_sensor_votes(
            config, state, fit.sample.sensor_indexes, evidence, len(plan.context.sensor_cells)
        )
        vote_counts = sensors["vote_count"][: len(fit.sample.sensor_indexes)]
        suspects.record_district_votes(
            config, records, cells[is_revealed] // STRATUM_COUNT, vote_counts, evidence
        )
        leak_votes = suspects.record_leak_votes(
            config, state, plan.context.publication.step, cells[is_revealed], evidence
        )
        labelled_evidence = suspects.retain_labelled_evidence(config, state, plan.context.merges_strata)
        drift = update_drift(config, preparation.references, state.drift, fit, mean_vote)
        district_trust = np.ones_like(weights.masses)
        district_trust[districts] = masses / weights.masses[districts]
        vote_trust = reports.trust * (masses / np.maximum(reports.masses, 1e-9))[rows]
        majority_risk = compute_majority_risk(config, weights.attacker_vote_share)
        prior_weight, prior_vote = (
            majority_risk * min(config.prior_weight, len(indexes)),
            preparation.review_prior,
        )
        if prior_vote is not None:
            prior_weight += config.review_prior_share * pseudo_counts.total
        elif prior_weight:
            prior_vote = compute_prior_vote(self.settings, plan.context.publication, plan.context.trusted)
        if prior_vote is not None:
            pseudo_counts += PseudoCounts(np.float32(prior_weight) * prior_vote, prior_weight)
        return RoundResult(
            pseudo_counts,
            encode_rule_state(RuleState(drift, sensors, records, leak_votes, labelled_evidence)),
            district_trust,
            int(np.count_nonzero(vote_trust < DISTRUST_LIMIT)),
            tuple(districts[reports.has_failed].tolist()),
            majority_risk,
        )

    def list_suspects(
        self, rule_state: bytes, sensor_districts: Indexes, sensor_limit: int | None = None
    ) -> suspects.Suspects:
        district_count = int(sensor_districts.max(initial=0)) + 1
        state = decode_rule_state(rule_state, self.settings.vote_bit_count, district_count)
        return suspects.list_suspects(self.config, state, sensor_districts, sensor_limit)

    def get_last_trust(self, rule_state: bytes, sensor_indexes: Indexes) -> Floats:
        records = decode_rule_state(rule_state, self.settings.vote_bit_count).find_sensors(sensor_indexes)
        return np.where(records["vote_count"], records["last_trust"], np.nan).astype(np.float32)

    def _compute_weights(self, plan: RoundPlan, voters: Voters) -> VoteWeights:
        invited, records = plan.private.invited, plan.private.state.districts
        weights = compute_vote_weights(self.config, plan.context, invited, records, voters)
        return limit_district_weights(self.config, weights)

    def _join_payloads(self, parts: list[bytes]) -> NDArray[np.uint8]:
        return np.frombuffer(b"".join(parts), np.uint8).reshape(-1, self.settings.vote_size_bytes)

    def _decode_payloads(self, plan: RoundPlan, indexes: Indexes, payloads: NDArray[np.uint8]) -> VoteMatrix:
        values = decode_votes(self.settings, plan.context.round_number, indexes, payloads)
        return build_vote_matrix(values, plan.private.references)

    def _fit_sample(
        self, plan: RoundPlan, weights: VoteWeights, indexes: Indexes, matrix: VoteMatrix
    ) -> ProbeFit:
        context, state, cells = plan.context, plan.private.state, plan.context.sensor_cells[indexes]
        sample = Sample(
            indexes,
            cells % STRATUM_COUNT,
            weights.cells.ravel()[cells],
            state.find_sensors(indexes)["reputation"].astype(np.float32),
            matrix,
            plan.private.sensors_per_vote[cells],
        )
        return fit_probes(
            self.config,
            sample,
            plan.private.references,
            state.drift,
            plan.private.tolerance,
            weights.participation,
            context.secret,
            weights.attacker_vote_share,
        )

    def _refit_sample(
        self, first_pass: FirstPass, weights: VoteWeights, indexes: Indexes, late_payloads: NDArray[np.uint8]
    ) -> ProbeFit:
        """Fit again if the voters have changed, so that a vote gains nothing by missing the first pass."""
        first: _FirstFit = first_pass.private
        has_same_weights = (
            np.array_equal(first.weights.cells, weights.cells)
            and first.weights.participation == weights.participation
            and first.weights.attacker_vote_share == weights.attacker_vote_share
        )
        if has_same_weights and np.array_equal(first.fit.sample.sensor_indexes, indexes):
            return first.fit
        rows = first.find_rows(indexes)
        late = self._decode_payloads(first_pass.plan, indexes[rows < 0], late_payloads)
        return self._fit_sample(
            first_pass.plan, weights, indexes, first.fit.sample.matrix.merge_rows(rows, late)
        )
