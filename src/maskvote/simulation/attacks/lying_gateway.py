"""Forged reports of a compromised gateway, made from the reports that an honest gateway would send."""

import msgspec
import numpy as np

from maskvote.aggregation.quantization import QuantizedVector, dequantize_vector, quantize_vector
from maskvote.aggregation.tally import FULL_TRUST, DistrictTally, decode_tally
from maskvote.model.settings import TrainingSettings
from maskvote.training.vote import MAX_VALUE

DECOY_COUNT = 3


class GatewayForgery(msgspec.Struct, frozen=True):
    """The tally moves by `strength` toward `direction`. `mode` is the scenario's `forgery` key."""

    direction: QuantizedVector
    strength: float
    mode: str


def _forge_payloads(forgery: GatewayForgery, settings: TrainingSettings, payloads: bytes) -> bytes:
    """In mode "both_passes", replace the revealed votes with opposite decoys that attract the probes."""
    if forgery.mode != "both_passes":
        return payloads
    decoys = np.random.default_rng(0).integers(0, 256, (DECOY_COUNT, settings.vote_size_bytes), np.uint8)
    return np.resize(np.concatenate([decoys, ~decoys]), len(payloads)).tobytes()


def forge_report(
    forgery: GatewayForgery, settings: TrainingSettings, pass_number: int, content: bytes
) -> bytes:
    """In the second pass, shift the tally and claim full trust for every voter.

    In mode "overstate" the shifted tally is scaled up to the largest value that validate_tally accepts.
    """
    if pass_number == 1:
        return _forge_payloads(forgery, settings, content)
    tally, gain = decode_tally(content), 0.99 * MAX_VALUE if forgery.mode == "overstate" else 1.0
    honest, direction = dequantize_vector(tally.mean_vote), dequantize_vector(forgery.direction, gain)
    forged = np.clip(honest + forgery.strength * (direction - honest), -gain, gain).astype(np.float32)
    trust, late_payloads = (
        bytes([FULL_TRUST]) * len(tally.trust),
        _forge_payloads(forgery, settings, tally.late_payloads),
    )
    return msgspec.msgpack.encode(DistrictTally(quantize_vector(forged), trust, late_payloads))
