"""The release as a broadcast carries it, and how many of its fragments fit a window."""

import math
from typing import NamedTuple

from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol import broadcasts, updates
from maskvote.protocol.broadcasts import FRAGMENT_OVERHEAD_BYTES, BroadcastObject
from maskvote.protocol.erasure_code import select_layout
from maskvote.protocol.sensor_messages import Section, encode_sections
from maskvote.training.plan_broadcast import FRAGMENT_REDUNDANCY, compute_window_share

MIN_DURATION_LIMIT_S = 1.0  # of a window's fragments, also with a short broadcast_interval_s
SPARE_FRAGMENT_COUNT = 1  # per block and window, beyond FRAGMENT_REDUNDANCY


class EncodedRelease(NamedTuple):
    """A window has `fragment_count` fragments, whose starts are `spacing_s` apart."""

    content: BroadcastObject
    data: bytes
    fragment_count: int
    spacing_s: float


def encode_release_object(intake: VoteIntake, interval_s: int) -> EncodedRelease:
    """The object is the same for every audience, since announcements have its checks."""
    release, radio = intake.release, intake.duty_cycle.radio
    assert release is not None
    bases = intake.get_levels(0), None
    sections = {Section.RELEASE: updates.encode_release(release, intake.parameters.settings, bases)}
    if release.key_set.generation:
        sections[Section.KEY_SET] = updates.encode_key_set(release.key_set)
    data = encode_sections(sections)
    datagram_bytes = min(radio.max_datagram_bytes, intake.broadcast_windows.config.max_datagram_bytes)
    layout = select_layout(len(data), datagram_bytes - FRAGMENT_OVERHEAD_BYTES)
    frame_bytes = layout.fragment_size_bytes + FRAGMENT_OVERHEAD_BYTES
    spacing_s = broadcasts.compute_spacing_s(frame_bytes, radio.bits_per_second)
    fragment_count = min(
        layout.block_count * (math.ceil(FRAGMENT_REDUNDANCY * layout.source_count) + SPARE_FRAGMENT_COUNT),
        math.ceil(max(MIN_DURATION_LIMIT_S, compute_window_share(radio) * interval_s) / spacing_s),
    )
    object_id = broadcasts.compute_object_id(data)
    content = BroadcastObject(object_id, Section.RELEASE, release.release.number, layout)
    return EncodedRelease(content, data, fragment_count, spacing_s)
