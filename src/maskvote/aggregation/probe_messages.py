"""The probes as they cross the backhaul. Gateways trust the cloud, so only the structure is checked."""

from dataclasses import replace

import msgspec
import numpy as np

from maskvote.aggregation.probe_fitting import ProbeFit
from maskvote.aggregation.probes import BENEFIT_PROBE, Probes
from maskvote.aggregation.quantization import decode_directions, encode_directions
from maskvote.aggregation.rule_state import Records
from maskvote.aggregation.sampling import SamplePlan
from maskvote.model.network import Floats
from maskvote.training.cohort import STRATUM_COUNT, Indexes


class _SharedProbes(msgspec.Struct, frozen=True, array_like=True):
    sample_plan: SamplePlan
    directions: bytes
    calibration: bytes  # float32[2, STRATUM_COUNT, P]: the centers and the gains
    benefit_weight: float
    max_mean_square: float
    min_trust: float


def remove_secrets(fit: ProbeFit) -> ProbeFit:
    """Return `fit` without the benefit probe and the reputations, from which a gateway could infer it."""
    probes, is_public = fit.probes, np.arange(len(fit.probes.directions)) != BENEFIT_PROBE
    probes = replace(
        probes,
        directions=np.where(is_public[:, None], probes.directions, 0),
        centers=np.where(is_public, probes.centers, 0),
        gains=np.where(is_public, probes.gains, 0),
        benefit_weight=0.0,
    )
    priors = replace(fit.priors, reputations=np.zeros_like(fit.priors.reputations))
    return replace(fit, probes=probes, priors=priors)


def encode_shared_probes(sample_plan: SamplePlan, probes: Probes) -> bytes:
    calibration = np.array([probes.centers, probes.gains], "<f4").tobytes()
    directions = encode_directions(probes.directions)
    return msgspec.msgpack.encode(
        _SharedProbes(
            sample_plan,
            directions,
            calibration,
            probes.benefit_weight,
            probes.max_mean_square,
            probes.min_trust,
        )
    )


def decode_shared_probes(data: bytes, vote_bit_count: int) -> tuple[SamplePlan, Probes]:
    message = msgspec.msgpack.decode(data, type=_SharedProbes)
    directions = decode_directions(message.directions, vote_bit_count)
    centers, gains = np.frombuffer(message.calibration, "<f4").reshape(2, STRATUM_COUNT, len(directions))
    probes = Probes(
        directions, centers, gains, message.benefit_weight, message.max_mean_square, message.min_trust
    )
    return message.sample_plan, probes


def _get_voter_dtype(probe_count: int) -> np.dtype[np.void]:
    return np.dtype([("index", "<u4"), ("reputation", "<f4"), ("self_terms", "<f4", (probe_count,))])


def encode_district_probes(cell_weights: Floats, fit: ProbeFit, districts: Indexes) -> list[bytes]:
    """Return, for each row of cell_weights[D, STRATUM_COUNT], that row and the priors of the district's
    revealed votes. `districts` int64[n], ascending, are those of `fit.sample`."""
    voters = np.zeros(len(districts), _get_voter_dtype(len(fit.probes.directions)))
    voters["index"], voters["reputation"] = fit.sample.sensor_indexes, fit.priors.reputations
    voters["self_terms"] = fit.priors.self_terms
    bounds = np.searchsorted(districts, np.arange(len(cell_weights) + 1)).tolist()
    return [
        weights.tobytes() + voters[bounds[district] : bounds[district + 1]].tobytes()
        for district, weights in enumerate(cell_weights.astype("<f4"))
    ]


def decode_district_probes(data: bytes, probe_count: int) -> tuple[Floats, Records]:
    weights = np.frombuffer(data, "<f4", STRATUM_COUNT)
    return weights, np.frombuffer(data[weights.nbytes :], _get_voter_dtype(probe_count))
