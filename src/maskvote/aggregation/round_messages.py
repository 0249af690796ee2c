"""The data that gateways and the cloud exchange in a round, and the checks on what a gateway sends."""

import struct
from dataclasses import dataclass
from itertools import pairwise

import msgspec
import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.history import PROBE_COUNT
from maskvote.aggregation.quantization import QuantizedVector
from maskvote.model.settings import TrainingSettings
from maskvote.training.vote import MAX_VALUE


@dataclass(frozen=True)
class DistrictVotes:
    """One district's votes: `sensor_indexes` int[n] ascending, their `positions` int[n] in the district's
    history, and `payloads` uint8[n, vote_size_bytes]."""

    round_number: int
    district: int
    sensor_indexes: NDArray[np.int64]
    positions: NDArray[np.int64]
    payloads: NDArray[np.uint8]


class Guidance(msgspec.Struct, frozen=True):
    """What the cloud derives from the trusted clips: `anchors` float32[k, W], their `trusted_vote`
    float32[W], and the `cloud_vote` float32[W], which is added to the tally. `mask_correction` float32[W] is
    added to the kept shares. Fields that a rule does not use are empty."""

    anchors: bytes = b""
    trusted_vote: bytes = b""
    cloud_vote: bytes = b""
    mask_correction: bytes = b""
    triggers: bytes = b""  # the next LearningState.triggers

    def decode_anchors(self, weight_count: int) -> NDArray[np.float32]:
        """Return a read-only view [k, weight_count]."""
        return np.frombuffer(self.anchors, "<f4").reshape(-1, weight_count)


class RoundPlan(msgspec.Struct, frozen=True):
    """What the cloud computes before the deadline. It never reaches a sensor, and `guidance` stays in the
    cloud.

    A gateway sends `sample_share` of its votes in the first pass, in an order keyed by `sample_key`.
    """

    round_number: int
    mean_participation_rate: float
    sample_share: float
    sample_key: bytes
    guidance: Guidance = Guidance()


class DistrictSummary(msgspec.Struct, frozen=True):
    """First pass: a random sample of k votes, as `ranks` uint32[k] among the district's voters and their
    `payloads` uint8[k, vote_size_bytes]. Every prefix is itself a random sample."""

    ranks: bytes
    payloads: bytes


class Probes(msgspec.Struct, frozen=True):
    """The cloud's answer to the first pass; the defaults apply when nothing is filtered.

    `directions` are PROBE_COUNT encoded directions, `centers` and `gains` are float32[group_count,
    PROBE_COUNT], and `self_terms` int8[k, fitted probes], in score units, belong to the `sampled_sensors`
    uint32[k], ascending. `residual_variance` is a vote's variance per bit outside the anchors.
    `sample_payloads` and `next_drift` stay in the cloud.
    """

    directions: bytes = b""
    centers: bytes = b""
    gains: bytes = b""
    sampled_sensors: bytes = b""
    self_terms: bytes = b""
    strictness: float = 0.0
    residual_variance: float = 0.0
    sample_payloads: bytes = b""
    sample_rate: float = 0.0  # the share of its votes that an honest district has in the sample
    next_drift: bytes = b""
    energy_limit: float = 0.0  # on the squared norm of a vote


class DistrictTally(msgspec.Struct, frozen=True):
    """Second pass: the filtered pseudo-counts as (alpha - beta) / (alpha + beta), and the voters' `scores`
    int8[n, PROBE_COUNT]. The cloud derives alpha + beta from the scores."""

    mean_vote: QuantizedVector
    scores: bytes


def create_blank_probes(settings: TrainingSettings) -> Probes:
    """Return probes that score every vote as 0, but take as much work as fitted ones."""
    zeros = bytes(4 * PROBE_COUNT)
    return Probes(
        bytes(PROBE_COUNT * ((settings.vote_bit_count + 1) // 2)), zeros, zeros, energy_limit=np.inf
    )


def split_probes(probes: Probes, sensor_districts: NDArray[np.int64], district_count: int) -> list[Probes]:
    """Return `probes` for each district, with only its own `sampled_sensors` and `self_terms`."""
    sampled = np.frombuffer(probes.sampled_sensors, "<u4")
    districts = sensor_districts[sampled]
    order = np.argsort(districts, kind="stable")
    bounds = np.searchsorted(districts[order], np.arange(district_count + 1)).tolist()
    row_size = len(probes.self_terms) // max(1, len(sampled))
    sensors = sampled[order].tobytes()
    terms = np.frombuffer(probes.self_terms, np.int8).reshape(len(sampled), row_size)[order].tobytes()
    return [
        msgspec.structs.replace(
            probes,
            sampled_sensors=sensors[4 * start : 4 * stop],
            self_terms=terms[row_size * start : row_size * stop],
        )
        for start, stop in pairwise(bounds)
    ]


def validate_summary(settings: TrainingSettings, summary: DistrictSummary, voter_count: int) -> None:
    """Raise ValueError unless `summary` holds whole votes of distinct ranks below `voter_count`."""
    sample_count, remainder = divmod(len(summary.ranks), 4)
    if remainder or sample_count > voter_count:
        raise ValueError(f"summary ranks has {len(summary.ranks)} bytes for voter_count {voter_count}")
    if len(summary.payloads) != sample_count * settings.vote_size_bytes:
        raise ValueError(f"summary payloads has {len(summary.payloads)} bytes for {sample_count} votes")
    ranks = struct.unpack(f"<{sample_count}I", summary.ranks)
    if len(set(ranks)) != sample_count or max(ranks, default=-1) >= voter_count:
        raise ValueError(f"summary ranks must be distinct and below voter_count {voter_count}")


def validate_tally(settings: TrainingSettings, tally: DistrictTally, voter_count: int) -> None:
    """Raise ValueError unless `tally` has the sizes for `voter_count` voters and a mean vote in the range of
    a vote."""
    if len(tally.mean_vote.values) != settings.vote_bit_count:
        size = len(tally.mean_vote.values)
        raise ValueError(f"tally mean_vote has {size} values for weight_count {settings.vote_bit_count}")
    if not 0 <= tally.mean_vote.step <= MAX_VALUE / 127:
        raise ValueError(f"tally mean_vote step {tally.mean_vote.step} is outside [0, {MAX_VALUE / 127}]")
    if len(tally.scores) != voter_count * PROBE_COUNT:
        raise ValueError(f"tally scores has {len(tally.scores)} bytes for voter_count {voter_count}")
