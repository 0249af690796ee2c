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
# Beyond FRAGMENT_REDUNDANCY, a window has fragments for a fade of this length, and at least one per block.
# They cost a sensor nothing, since it stops at the last one that it needs.
SPARE_DURATION_S, MAX_SPARE_COUNT = 0.3, 8


class EncodedRelease(NamedTuple):
    """A window has `fragment_count` fragments, whose starts are `spacing_s` apart."""

    content: BroadcastObject
    data: bytes
    fragment_count: int
    spacing_s: float


def may_release_be_withdrawn(intake: VoteIntake) -> bool:
    """Whether a download would be refused too: the partner may hold a rollback, or a key is replaced."""
    if intake.release is None or intake.release.key_set != intake.certified.key_set:
        return True
    replicators = intake.districts.replicators.values()
    return intake.is_stale and any(replicator.can_partner_be_ahead for replicator in replicators)


def encode_release_object(intake: VoteIntake, interval_s: int, base_release: int = 0) -> EncodedRelease:
    """The object depends only on `base_release`, its audience's held release or 0: announcements have its
    checks.
    """
    release, radio = intake.release, intake.duty_cycle.radio
    assert release is not None
    bases, release_base = (intake.get_levels(0), None), intake.release_bases.get_levels(base_release)
    settings = intake.parameters.settings
    sections = {Section.RELEASE: updates.encode_shortest_release(release, settings, bases, release_base)}
    if release.key_set.generation:
        sections[Section.KEY_SET] = updates.encode_key_set(release.key_set)
    data = encode_sections(sections)
    datagram_bytes = min(radio.max_datagram_bytes, intake.broadcast_windows.config.max_datagram_bytes)
    layout = select_layout(len(data), datagram_bytes - FRAGMENT_OVERHEAD_BYTES)
    frame_bytes = layout.fragment_size_bytes + FRAGMENT_OVERHEAD_BYTES
    spacing_s = broadcasts.compute_spacing_s(frame_bytes, radio.bits_per_second)
    spare_count = min(math.ceil(SPARE_DURATION_S / spacing_s / layout.block_count), MAX_SPARE_COUNT)
    fragment_count = min(
        layout.block_count * (math.ceil(FRAGMENT_REDUNDANCY * layout.source_count) + spare_count),
        math.ceil(max(MIN_DURATION_LIMIT_S, compute_window_share(radio) * interval_s) / spacing_s),
    )
    object_id = broadcasts.compute_object_id(data)
    content = BroadcastObject(object_id, Section.RELEASE, release.release.number, layout)
    return EncodedRelease(content, data, fragment_count, spacing_s)
