"""A gateway that inverts its tallies, drops reports, and in every other round offers forged models."""

import msgspec
import numpy as np

from maskvote.aggregation.quantization import dequantize_vector, quantize_vector
from maskvote.aggregation.tally import decode_tally
from maskvote.gateway.sensor_updates import UpdateCache
from maskvote.protocol.backhaul_messages import TallyReport
from maskvote.simulation.attacks.lying_gateway import GatewayForgery, forge_report
from maskvote.simulation.deterministic.forgery import create_forging_gateway


def invert_tally(node, message):
    if not isinstance(message, TallyReport) or message.content is None:
        return message
    direction = quantize_vector(-np.sign(dequantize_vector(decode_tally(message.content).mean_vote)))
    forgery = GatewayForgery(direction, 1.0, "tally")
    content = forge_report(forgery, node.intake.parameters.settings, 2, message.content)
    return msgspec.structs.replace(message, content=content)


def drop_reports(queue):
    """The sensors still get their receipts."""
    queue.read_reports = lambda *_: ([], queue.end_sequence)


def forge_sensor_updates(intake):
    """Patch UpdateCache, which affects only this gateway's process."""
    build_sections, forging_cache = (
        UpdateCache.build_model_sections,
        UpdateCache(create_forging_gateway(intake)),
    )

    def build_forged_sections(cache, *arguments):
        is_forging = intake.certified.version.number % 2 and intake.get_remaining_s() > 0
        return build_sections(forging_cache if is_forging else cache, *arguments)

    UpdateCache.build_model_sections = build_forged_sections
