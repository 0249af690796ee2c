"""The probes as they cross the backhaul. Gateways trust the cloud, so only the structure is checked."""

import msgspec
import numpy as np

from maskvote.aggregation.probe_fitting import ProbeFit
from maskvote.aggregation.probes import Probes
from maskvote.aggregation.quantization import decode_directions, encode_directions
from maskvote.aggregation.rule_state import Records
from maskvote.aggregation.sampling import SamplePlan
from maskvote.model.network import Floats
from maskvote.training.cohort import STRATUM_COUNT, Indexes


class _SharedProbes(msgspec.Struct, frozen=True, array_like=True):
    sample_plan: SamplePlan
    directions: bytes
    calibration: bytes  # float32[2, STRATUM_COUNT, P]: the centers and the gains
    allowances: bytes
    max_mean_square: float
    min_trust: bytes
    attacker_vote_share: float
    reputation_offset: float
    merges_strata: bool = False


def encode_shared_probes(sample_plan: SamplePlan, probes: Probes, merges_strata: bool) -> bytes:
    calibration = np.array([probes.centers, probes.gains], "<f4").tobytes()
    directions = encode_directions(probes.directions)
    return msgspec.msgpack.encode(
        _SharedProbes(
            sample_plan,
            directions,
            calibration,
            probes.allowances.astype("<f4").tobytes(),
            probes.max_mean_square,
            probes.min_trust.astype("<f4").tobytes(),
            probes.attacker_vote_share,
            probes.reputation_offset,
            merges_strata,
        )
    )


def decode_shared_probes(data: bytes, vote_bit_count: int) -> tuple[SamplePlan, Probes, bool]:
    """Return the arguments of encode_shared_probes."""
    message = msgspec.msgpack.decode(data, type=_SharedProbes)
    directions = decode_directions(message.directions, vote_bit_count)
    centers, gains = np.frombuffer(message.calibration, "<f4").reshape(2, STRATUM_COUNT, len(directions))
    allowances = np.frombuffer(message.allowances, "<f4").reshape(STRATUM_COUNT, -1)
    probes = Probes(
        directions,
        centers,
        gains,
        allowances,
        message.max_mean_square,
        np.frombuffer(message.min_trust, "<f4"),
        message.attacker_vote_share,
        message.reputation_offset,
    )
    return message.sample_plan, probes, message.merges_strata


def _get_voter_dtype(probe_count: int) -> np.dtype[np.void]:
    return np.dtype([("index", "<u4"), ("self_terms", "<f4", (probe_count,))])


def encode_district_probes(cell_weights: Floats, fit: ProbeFit, districts: Indexes) -> list[bytes]:
    """Return, for each row of cell_weights[D, STRATUM_COUNT], that row and the self terms of the district's
    revealed votes. `districts` int64[n], ascending, are those of `fit.sample`.

    Reputations stay in the cloud, since they would reveal its benefit probe.
    """
    voters = np.zeros(len(districts), _get_voter_dtype(len(fit.probes.directions)))
    voters["index"], voters["self_terms"] = fit.sample.sensor_indexes, fit.priors.self_terms
    bounds = np.searchsorted(districts, np.arange(len(cell_weights) + 1)).tolist()
    return [
        weights.tobytes() + voters[bounds[district] : bounds[district + 1]].tobytes()
        for district, weights in enumerate(cell_weights.astype("<f4"))
    ]


def decode_district_probes(data: bytes, probe_count: int) -> tuple[Floats, Records]:
    weights = np.frombuffer(data, "<f4", STRATUM_COUNT)
    return weights, np.frombuffer(data[weights.nbytes :], _get_voter_dtype(probe_count))
