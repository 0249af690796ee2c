"""Turns the districts' tallies into audited rows with weights that the cloud derives itself."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.audit import GroupWeights, clip_tallies, compute_sample_means, sum_group_weights
from maskvote.aggregation.history import (
    CHUNK_ROW_COUNT,
    MAX_REPUTATION_STEP,
    PROBE_COUNT,
    REPUTATION_PROBE,
    SCORE_UNIT,
    compute_participation_weights,
    decode_history,
    list_chunks,
    select_rows,
)
from maskvote.aggregation.outlier_filter import (
    compute_preference,
    compute_trust,
    limit_largest_districts,
    prefer_reputable_rows,
    score_rows,
)
from maskvote.aggregation.pseudo_counts import DistrictRows, Floats, SensorRows
from maskvote.aggregation.quantization import dequantize_vector
from maskvote.aggregation.round_messages import DistrictTally, Probes, RoundPlan
from maskvote.aggregation.round_state import LearningState
from maskvote.aggregation.sensor_tier import expand_probes
from maskvote.aggregation.vote_matrix import VoteMatrix, decode_votes
from maskvote.model.settings import TrainingSettings

# Attackers that own a district can let few sensors vote, and k heavy votes hide better than many light ones.
MAX_VOTE_WEIGHT = 3.0
# A lying gateway can withhold its reports to gain this factor, and then attack in the last rounds.
MAX_DISTRICT_BOOST = 1.5
# A district's reputation is this multiple of the mean reputation step of its sampled votes, shrunk toward 0
# by a prior of this weight in votes.
DISTRICT_REPUTATION_GAIN, DISTRICT_REPUTATION_PRIOR = 3.0, 0.5

Indexes = NDArray[np.int64]


@dataclass(frozen=True)
class Reports:
    """The D `districts` that have votes, and their n voters, district by district."""

    districts: Indexes  # [D]
    rows: DistrictRows
    weights: GroupWeights
    full_masses: Floats  # [D], before filtering
    preferences: Floats  # [D], factors that keep the sum of full_masses; 1 at a strictness of 0
    kept_shares: Floats  # [D], the share that the sensor filter kept
    has_failed_audit: NDArray[np.bool_]  # [D]
    sensor_indexes: Indexes  # [n]
    voter_rows: Indexes  # [n], positions in `districts`
    scores: NDArray[np.int8]  # [n, PROBE_COUNT]
    trust: Floats  # [n]
    coverage: float  # the share of the enrolled sensors that are in `districts`

    @property
    def masses(self) -> Floats:
        return self.full_masses * self.preferences * self.kept_shares


def _decode_counted_sample(
    settings: TrainingSettings, plan: RoundPlan, probes: Probes, sensor_indexes: Indexes
) -> tuple[Indexes, VoteMatrix]:
    """Return the first-pass votes that the tallies count, with their positions in `sensor_indexes`."""
    sampled = np.frombuffer(probes.sampled_sensors, "<u4")
    positions = np.full(max(sensor_indexes.max(initial=0), sampled.max(initial=0)) + 1, -1, np.int32)
    positions[sensor_indexes] = np.arange(len(sensor_indexes), dtype=np.int32)
    is_counted = positions[sampled] >= 0
    payloads = np.frombuffer(probes.sample_payloads, np.uint8).reshape(-1, settings.vote_size_bytes)
    sample = decode_votes(settings, plan.round_number, sampled[is_counted], payloads[is_counted])
    return positions[sampled[is_counted]].astype(np.int64), sample


def compute_district_weights(
    state: LearningState, districts: Indexes, voter_counts: Indexes, roster_sizes: Indexes
) -> Floats:
    """Return float32[D] in votes: each district's share of the roster, however few of its sensors voted, and
    more for a district that often has no report. No vote stands for more than MAX_VOTE_WEIGHT average
    votes."""
    history = decode_history(state.district_history)
    mean_participation_rate = (
        float(history["participation_rate"][districts].mean()) if len(districts) else 0.0
    )
    boosts = compute_participation_weights(select_rows(history, districts), mean_participation_rate)
    targets = np.maximum(roster_sizes, 1) * np.minimum(boosts, MAX_DISTRICT_BOOST)
    targets *= voter_counts.sum() / max(float(targets.sum()), 1e-20)
    return np.asarray(np.minimum(targets, MAX_VOTE_WEIGHT * voter_counts), np.float32)


def _estimate_district_reputations(
    rows: Indexes, scores: NDArray[np.int8], weights: Floats, district_count: int
) -> Floats:
    """Return float32[district_count] from the sampled votes' district `rows` [k], `scores` and `weights`.

    It uses only this round's scores that the cloud computed itself. A gateway could claim any reputation for
    its unsampled votes, and thereby for its sensors' histories.
    """
    steps = np.clip(SCORE_UNIT * scores[:, REPUTATION_PROBE], -MAX_REPUTATION_STEP, MAX_REPUTATION_STEP)
    sums, totals = (np.bincount(rows, values, district_count) for values in (weights * steps, weights))
    return np.asarray(DISTRICT_REPUTATION_GAIN * sums / (totals + DISTRICT_REPUTATION_PRIOR), np.float32)


class TallyDecoder:
    """Decodes the tallies of `voters` as they arrive, so that little work follows the last one.

    The constructor does all that needs no tally. The result does not depend on the order of arrival.
    """

    def __init__(
        self,
        settings: TrainingSettings,
        state: LearningState,
        plan: RoundPlan,
        probes: Probes,
        voters: dict[int, Indexes],
        sensor_districts: Indexes,
    ) -> None:
        self._settings, self._state, self._probes, self._voters = settings, state, probes, voters
        districts = [district for district in sorted(voters) if len(voters[district])]
        self._districts = np.array(districts, np.int64)
        self._rows = {district: row for row, district in enumerate(districts)}
        indexes = np.concatenate([np.empty(0, np.int64), *(voters[district] for district in districts)])
        self._sensor_indexes = indexes
        self._voter_counts = np.array([len(voters[district]) for district in districts], np.int64)
        self._bounds = [0, *np.cumsum(self._voter_counts).tolist()]
        self._voter_rows = np.repeat(np.arange(len(districts)), self._voter_counts)
        self._history = select_rows(decode_history(state.sensor_history), indexes)
        self._base_weights = compute_participation_weights(self._history, plan.mean_participation_rate)
        self._base_masses = np.bincount(self._voter_rows, self._base_weights, len(districts))
        self._cells = self._voter_rows
        bin_count = max(districts, default=0) + 2
        self._enrolled_counts = np.bincount(sensor_districts + 1, minlength=bin_count)[1:]

        positions, sample = _decode_counted_sample(settings, plan, probes, indexes)
        scores = score_rows(SensorRows(sample), expand_probes(probes, sample, indexes[positions]))
        history = select_rows(self._history, positions)
        trust = compute_trust(history, scores, probes.strictness)
        weights = trust * prefer_reputable_rows(
            self._base_weights[positions], history, scores, probes.strictness
        )
        self._sample_positions, self._sample_scores, self._sample_trust = positions, scores, trust
        rows = self._voter_rows[positions]
        self._sample_means = compute_sample_means(sample, rows, weights, len(districts))
        reputations = _estimate_district_reputations(rows, scores, weights, len(districts))
        self._preferences = compute_preference(reputations, probes.strictness)

        self._tallies: dict[int, DistrictTally] = {}
        self._pending: list[Indexes] = []  # the positions of voters whose trust is not computed yet
        self._pending_count = 0
        self._scores = np.zeros((len(indexes), PROBE_COUNT), np.int8)
        self._trust = np.empty(len(indexes), np.float32)
        self._mean_votes = np.empty((len(districts), settings.vote_bit_count), np.float32)

    def has_voters(self, voters: dict[int, Indexes]) -> bool:
        """Whether `voters` has the very arrays that the constructor got."""
        return voters.keys() == self._voters.keys() and all(
            indexes is self._voters[district] for district, indexes in voters.items()
        )

    def add_tally(self, district: int, tally: DistrictTally) -> None:
        """`tally` is validated for voters[district]. It replaces the district's previous one."""
        if (row := self._rows.get(district)) is None or self._tallies.get(district) is tally:
            return
        self._tallies[district], start, stop = tally, self._bounds[row], self._bounds[row + 1]
        if self._settings.rule != "mean":
            self._scores[start:stop] = np.frombuffer(tally.scores, np.int8).reshape(-1, PROBE_COUNT)
        dequantize_vector(tally.mean_vote, self._mean_votes[row])
        self._pending.append(np.arange(start, stop))
        self._pending_count += stop - start
        if self._pending_count >= CHUNK_ROW_COUNT:
            self._compute_pending_trust()

    def build_reports(self, tallies: dict[int, DistrictTally]) -> Reports:
        """Call it once. The cloud scores the sampled votes itself, whatever a gateway reported."""
        for district in self._rows:
            self.add_tally(district, tallies[district])
        self._compute_pending_trust()
        state, probes, mean_votes = self._state, self._probes, self._mean_votes
        self._scores[self._sample_positions] = self._sample_scores
        self._trust[self._sample_positions] = self._sample_trust
        shape = (len(mean_votes), 1)
        base_weights, base_masses = self._base_weights, self._base_masses
        if probes.strictness:
            base_weights = prefer_reputable_rows(base_weights, self._history, self._scores, probes.strictness)
            base_masses = np.bincount(self._voter_rows, base_weights, len(mean_votes))
        weights = sum_group_weights(self._cells, base_weights * self._trust, shape)
        has_failed_audit = clip_tallies(mean_votes, weights, self._sample_means, probes.sample_rate)
        roster_sizes = self._enrolled_counts[self._districts]
        full_masses = compute_district_weights(state, self._districts, self._voter_counts, roster_sizes)
        full_masses *= limit_largest_districts(full_masses, probes.strictness, state.coverage)
        preferences = self._preferences
        if probes.strictness and len(preferences):
            preferences = preferences / np.average(preferences, weights=full_masses)
        return Reports(
            self._districts,
            self._build_rows(weights),
            weights,
            full_masses,
            preferences,
            np.minimum(weights.sums.sum(axis=1) / base_masses, 1).astype(np.float32),
            has_failed_audit,
            self._sensor_indexes,
            self._voter_rows,
            self._scores,
            self._trust,
            float(roster_sizes.sum() / max(1, self._enrolled_counts.sum())),
        )

    def _compute_pending_trust(self) -> None:
        pending = np.concatenate([np.empty(0, np.int64), *self._pending])
        self._pending, self._pending_count = [], 0
        for chunk in list_chunks(len(pending)):
            positions = pending[chunk]
            history, scores = select_rows(self._history, positions), self._scores.take(positions, axis=0)
            self._trust[positions] = compute_trust(history, scores, self._probes.strictness)

    def _build_rows(self, weights: GroupWeights) -> DistrictRows:
        column_groups = np.zeros(self._settings.vote_bit_count, np.intp)
        group_shares = weights.sums / np.maximum(weights.sums.sum(axis=1, keepdims=True), np.float32(1e-20))
        rows = DistrictRows(self._mean_votes, group_shares, column_groups)
        if not group_shares.all():
            # A group without votes has no weight in the sum; with the fleet's mean, it adds no deviation.
            fleet_mean = rows.count_votes(weights.sums.sum(axis=1)).compute_mean_vote()
            for group, columns in enumerate([np.arange(len(column_groups))]):
                self._mean_votes[np.ix_(group_shares[:, group] == 0, columns)] = fleet_mean[columns]
        return rows


def collect_reports(
    settings: TrainingSettings,
    state: LearningState,
    plan: RoundPlan,
    probes: Probes,
    tallies: dict[int, DistrictTally],
    voters: dict[int, Indexes],
    sensor_districts: Indexes,
    decoder: TallyDecoder | None = None,
) -> Reports:
    """Decode the validated `tallies`. `decoder` is of the same round, and is used if it has their voters."""
    voters = {district: voters[district] for district in tallies}
    if decoder is None or not decoder.has_voters(voters):
        decoder = TallyDecoder(settings, state, plan, probes, voters, sensor_districts)
    return decoder.build_reports(tallies)
