"""Forged reports of a compromised gateway. Each function alters the report that an honest gateway would
send."""

import msgspec
import numpy as np

from maskvote.aggregation.quantization import QuantizedVector, dequantize_vectors, quantize_vector
from maskvote.aggregation.rounds import DistrictSummary, DistrictTally
from maskvote.model.settings import TrainingSettings
from maskvote.training.vote import MAX_VALUE

DECOY_COUNT = 3


class GatewayForgery(msgspec.Struct, frozen=True):
    """The tally moves by `strength` toward `direction`. `mode` is the scenario's `forgery` key."""

    direction: QuantizedVector
    strength: float
    mode: str


def forge_summary(
    forgery: GatewayForgery, settings: TrainingSettings, summary: DistrictSummary
) -> DistrictSummary:
    """In mode "both_passes", replace the sample with pairs of opposite decoys that attract the probes."""
    if forgery.mode != "both_passes":
        return summary
    decoys = np.random.default_rng(0).integers(0, 256, (DECOY_COUNT, settings.vote_size_bytes), np.uint8)
    payloads = np.resize(np.concatenate([decoys, ~decoys]), len(summary.payloads))
    return msgspec.structs.replace(summary, payloads=payloads.tobytes())


def forge_tally(forgery: GatewayForgery, settings: TrainingSettings, tally: DistrictTally) -> DistrictTally:
    """Shift the tally, and report a score of 0 for every voter, which claims the largest possible weight.

    In mode "overstate" the shifted tally is scaled up to the largest value that validate_tally accepts.
    """
    honest, direction = dequantize_vectors([tally.mean_vote, forgery.direction], settings.vote_bit_count)
    gain = 0.99 * MAX_VALUE if forgery.mode == "overstate" else 1.0
    forged = np.clip(honest + forgery.strength * (gain * direction - honest), -gain, gain)
    return DistrictTally(quantize_vector(forged.astype(np.float32)), bytes(len(tally.scores)))
