"""P3's "at most once": the votes of a round's bitmap, each counted once, must give the committed mask."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from functools import partial

import msgspec
import numpy as np

from maskvote.aggregation import rounds
from maskvote.cloud.state.review_state import adopt_round_counts
from maskvote.errors import InputError
from maskvote.model.settings import TrainingSettings
from maskvote.protocol.bitmaps import decode_bitmap
from maskvote.protocol.votes import decode_statistics, split_payloads
from maskvote.release.threshold import is_statistic_requested
from maskvote.runtime.process_pool import map_in_processes
from maskvote.simulation.history import records
from maskvote.simulation.history.loading import (
    History,
    Location,
    Violation,
    describe_votes,
    get_vote_keys,
    read_payloads,
)
from maskvote.simulation.history.round_checks import CommittedRound
from maskvote.simulation.round_runner import RoundVotes, run_passes, split_statistics
from maskvote.training.optimizer import is_schedule_finished
from maskvote.training.vote import decode_votes

MAX_WORKER_COUNT = 16
# With other rounding, a version counts as wrong only if more than this share of the levels that its round
# changed, plus this share of all voted levels, differ.
MAX_CHANGED_LEVEL_SHARE, MAX_VOTED_LEVEL_SHARE = 0.25, 0.005
# It also counts as wrong if the mean vote has this much more or less of one vote, in units of a vote's
# average weight in a round of at most MAX_RESOLVED_VOTE_COUNT votes.
# journal/bugs/verify-other-rounding.md has the measured errors.
MAX_VOTE_WEIGHT_ERROR, MAX_RESOLVED_VOTE_COUNT = 0.25, 1280
DECODED_CHUNK_ROW_COUNT = 1024

Forgeries = dict[tuple[int, int], bytes]  # by (district, pass number)


@dataclass
class Segment:
    """Consecutive rounds from the learning state `start`. They must give `end`, if that is known."""

    start: rounds.LearningState
    steps: list[tuple[CommittedRound, list[Location], Forgeries]] = field(default_factory=list)
    end: rounds.LearningState | None = None


def recompute_rounds(
    history: History, committed_rounds: list[CommittedRound], is_exact: bool
) -> tuple[list[int], list[Violation]]:
    """Return the numbers of the rounds whose state no later checkpoint verifies, and the violations."""
    segments = _split_segments(history, committed_rounds)
    results = map_in_processes(partial(_check_segment, is_exact), segments, MAX_WORKER_COUNT)
    uncompared = [committed for segment in segments if segment.end is None for committed, *_ in segment.steps]
    violations = [*filter(None, results), *_check_checkpoints(history, uncompared)]
    if not is_exact:  # The rule's random samples depend on every bit of the state before the round.
        uncompared = [
            committed
            for segment in segments
            if segment.end is None or len(segment.steps) > 1
            for committed, *_ in segment.steps
        ]
    return [committed.version.number for committed in uncompared], violations


def _check_checkpoints(history: History, uncompared: list[CommittedRound]) -> Iterator[Violation]:
    """All copies of a checkpoint must be equal, and only an unfinished run may end before one is written."""
    first_copies: dict[int, tuple[str, bytes]] = {}
    for source, checkpoint in history.iterate_records(records.LearningCheckpoint):
        name, learning = first_copies.setdefault(checkpoint.index, (source.name, checkpoint.learning))
        if learning != checkpoint.learning:
            nodes = f"{name} and {source.name}"
            yield Violation("P1", f"{nodes} had different learning states at index {checkpoint.index}")
    if history.find_record(records.RunFinished) is not None:
        for committed in uncompared:
            state = f"the learning state of version {committed.version.number}"
            yield Violation("P3", f"no cloud node recorded {state}, so it cannot be compared")


def _load_checkpoints(history: History) -> dict[int, rounds.LearningState]:
    """Return the learning states by the index of the version or command that produced them."""
    origins, origin = {}, 0
    for index, entry in history.entries.items():
        origins[index] = origin = index if entry.version or entry.command else origin
    checkpoints = {}
    for source, checkpoint in history.iterate_records(records.LearningCheckpoint):
        if (origin := origins.get(checkpoint.index, checkpoint.index)) in checkpoints:
            continue
        try:
            checkpoints[origin] = msgspec.msgpack.decode(checkpoint.learning, type=rounds.LearningState)
        except msgspec.DecodeError as error:
            raise InputError(f"{source.path}: the checkpoint of index {checkpoint.index}: {error}") from error
    return checkpoints


def _split_segments(history: History, committed_rounds: list[CommittedRound]) -> list[Segment]:
    forgeries: defaultdict[int, Forgeries] = defaultdict(dict)
    for _, forged in history.iterate_records(records.ReportForged):
        forgeries[forged.round_number][forged.district, forged.pass_number] = forged.content
    checkpoints = _load_checkpoints(history)
    segments: list[Segment] = []
    for committed in committed_rounds:
        if committed.learning is not None:
            segments.append(Segment(committed.learning))
        number = committed.version.number
        segments[-1].steps.append((committed, history.payload_locations[number], forgeries[number]))
        if committed.index in checkpoints:
            segments[-1].end = checkpoints[committed.index]
            segments.append(Segment(checkpoints[committed.index]))
    return [segment for segment in segments if segment.steps]


def _is_within_rounding(before: bytes, recomputed: bytes, committed: bytes, voted_count: int) -> bool:
    """Compare the levels of a version's predecessor, its recomputation and the version itself."""
    levels = np.frombuffer(committed, np.uint8)
    if len(levels) != len(before):
        return False
    changed_count, wrong_count = (
        np.count_nonzero(np.frombuffer(other, np.uint8) != levels) for other in (before, recomputed)
    )
    return bool(wrong_count <= MAX_CHANGED_LEVEL_SHARE * changed_count + MAX_VOTED_LEVEL_SHARE * voted_count)


def _find_miscounted_sensor(
    settings: TrainingSettings, round_number: int, votes: RoundVotes, recomputed: bytes, committed: bytes
) -> int | None:
    """Compare two velocities float16[V], each of which includes the round's mean vote.

    Rounding spreads their difference over all votes, whereas a miscount makes it a multiple of one.
    """
    if not (recomputed and committed and len(votes.sensor_indexes)):
        return None
    difference = np.frombuffer(committed, "<f2").astype(np.float32) - np.frombuffer(recomputed, "<f2")
    errors = []
    for start in range(0, len(votes.sensor_indexes), DECODED_CHUNK_ROW_COUNT):
        chunk = slice(start, start + DECODED_CHUNK_ROW_COUNT)
        rows = decode_votes(settings, round_number, votes.sensor_indexes[chunk], votes.payloads[chunk])
        errors.append(np.abs(rows @ difference) / np.square(rows).sum(1))
    weight_errors = np.concatenate(errors) * min(len(votes.sensor_indexes), MAX_RESOLVED_VOTE_COUNT)
    is_miscounted = weight_errors.max() > MAX_VOTE_WEIGHT_ERROR
    return int(votes.sensor_indexes[weight_errors.argmax()]) if is_miscounted else None


def _check_segment(is_exact: bool, segment: Segment) -> Violation | None:
    learning, number = segment.start, 0
    for position, (committed, locations, forgeries) in enumerate(segment.steps):
        version, record, registry = committed.version, committed.record, committed.registry
        number = version.number
        payloads = read_payloads(locations, registry.parameters.settings.vote_size_bytes)
        used = np.concatenate([decode_bitmap(record.counted), decode_bitmap(record.summarized or b"")])
        if len(unsent := used[~np.isin(used, list(payloads))]):
            votes = describe_votes(get_vote_keys(number, unsent))
            return Violation("P3", f"a vote was counted that was never sent: {votes}")
        if position and not is_exact:
            continue
        before, settings = learning.publication.levels, registry.parameters.settings
        learning = recompute_round(committed, learning, payloads, forgeries)
        levels = before, learning.publication.levels, version.publication.levels
        is_close = not is_exact and _is_within_rounding(*levels, settings.vote_bit_count)
        if learning.publication != version.publication and not is_close:
            votes = f"the votes that round {number} counted, each taken once,"
            return Violation("P3", f"{votes} do not give version {number}")
        if not is_exact and segment.end is not None and len(segment.steps) == 1:
            counted = _select_votes(committed, payloads, record.counted)
            velocities = learning.optimizer.velocity, segment.end.optimizer.velocity
            if (sensor := _find_miscounted_sensor(settings, number, counted, *velocities)) is not None:
                return Violation("P3", f"round {number} did not count the vote of sensor {sensor} once")
    if is_exact and segment.end is not None and learning != segment.end:
        return Violation("P3", f"the counted votes do not give the learning state of version {number}")
    return None


def _select_votes(committed: CommittedRound, payloads: Mapping[int, bytes], bitmap: bytes) -> RoundVotes:
    indexes, fleet = decode_bitmap(bitmap), committed.registry.fleet
    indexes = indexes[indexes < fleet.sensor_count]
    indexes = indexes[~fleet.get_revoked()[indexes]]
    vote_size_bytes = committed.registry.parameters.settings.vote_size_bytes
    bits, statistics = split_payloads([payloads[index] for index in indexes.tolist()], vote_size_bytes)
    return RoundVotes(indexes, bits, statistics=decode_statistics(statistics))


def recompute_round(
    committed: CommittedRound,
    state: rounds.LearningState,
    payloads: Mapping[int, bytes],
    forgeries: Forgeries,
) -> rounds.LearningState:
    registry, record, number = committed.registry, committed.record, committed.version.number
    settings, districts = registry.parameters.settings, registry.topology.districts
    cells = registry.fleet.get_cells()
    plan = rounds.prepare_round(settings, state, registry.trusted, number, registry.cohort, cells)

    def apply_forgery(district: int, pass_number: int, honest: bytes) -> bytes:
        primary = districts[district].primary
        is_primary = record.reporters.get(district, primary) == primary
        return forgeries.get((district, pass_number), honest) if is_primary else honest

    first_votes = None if record.summarized is None else _select_votes(committed, payloads, record.summarized)
    votes = _select_votes(committed, payloads, record.counted)
    passes = run_passes(settings, plan, votes, first_votes, apply_forgery)
    is_requested = is_statistic_requested(settings, state.publication.step)
    statistics = split_statistics(votes, passes.voters) if is_requested else {}
    result = rounds.complete_round(settings, state, *passes, statistics)[0]
    if committed.adopted_parameters is None:
        return result
    adopted = committed.adopted_parameters.settings
    result = msgspec.structs.replace(result, is_finished=is_schedule_finished(adopted, result.optimizer))
    return result if result.is_finished else adopt_round_counts(adopted, state, result)
