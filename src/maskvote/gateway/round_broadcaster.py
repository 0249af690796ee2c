"""Replaces the voters' downloads of a round with one broadcast, and gives each a slot (broadcast.md)."""

import hmac
import math
from dataclasses import dataclass, field

from maskvote.gateway.broadcast_windows import GOLDEN_RATIO, TimedFrame
from maskvote.gateway.duty_cycle import Priority
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol import broadcasts
from maskvote.protocol.broadcasts import FRAGMENT_OVERHEAD_BYTES, TICKS_PER_SECOND, Fragment
from maskvote.protocol.coap import DATAGRAM_OVERHEAD_BYTES
from maskvote.protocol.erasure_code import Layout, encode_fragments, select_layout
from maskvote.protocol.fragment_checks import KEY_SIZE_BYTES, compute_checks
from maskvote.protocol.round_broadcasts import RoundAnnouncement, encode_round_announcement
from maskvote.training import plan_round_broadcast as timeline
from maskvote.training.plan_radio import estimate_airtimes

MIN_LEAD_S = 1.0  # from a reply to the fragments


@dataclass
class _Broadcast:
    """`start_s` is on the host's `duration_clock`. `ranks` has the announced sensors, in order."""

    data: bytes
    layout: Layout
    start_s: float
    duration_s: float
    ranks: dict[int, int] = field(default_factory=dict)


class RoundBroadcaster:
    """Nothing is stored: after a restart, the voters of one round fetch again."""

    def __init__(self, intake: VoteIntake) -> None:
        self._intake, self._windows = intake, intake.broadcast_windows
        self._broadcast: _Broadcast | None = None

    def announce_broadcast(self, sensor_index: int, data: bytes, sleep_s: float) -> bytes | None:
        """Return the section for a voter that lacks `data`, or None unless a broadcast of it comes soon."""
        intake, period_s = self._intake, self._intake.parameters.round_period_s
        now_s, broadcast = intake.host.duration_clock.get_time_s(), self._broadcast
        delay_s = (intake.get_remaining_s() - (1 - timeline.BROADCAST_START) * period_s) % period_s
        if broadcast is None or broadcast.data != data or now_s > broadcast.start_s + period_s / 2:
            if (
                intake.get_remaining_s() <= 0
                or not MIN_LEAD_S <= delay_s <= timeline.BROADCAST_START * period_s
            ):
                return None
            broadcast = self._broadcast = self._schedule_broadcast(data, now_s + delay_s)
        pair_key = intake.get_pair_key(sensor_index)
        if broadcast is None or pair_key is None or not MIN_LEAD_S <= broadcast.start_s - now_s < sleep_s:
            return None
        rank = broadcast.ranks.setdefault(sensor_index, len(broadcast.ranks))
        # A repeated reply has the same key, and therefore the same ETag.
        label = b"maskvote checks 1" + broadcasts.compute_object_id(data)
        announcement = RoundAnnouncement(
            round((now_s + sleep_s - broadcast.start_s) * TICKS_PER_SECOND),
            math.ceil(broadcast.duration_s * TICKS_PER_SECOND),
            min(round(self._compute_slot_s(broadcast, rank) * TICKS_PER_SECOND), 2**17 - 1),
            compute_checks(data, broadcast.layout, hmac.digest(pair_key, label, "sha256")[:KEY_SIZE_BYTES]),
        )
        intake.host.counters["round_announcements"] += 1
        return encode_round_announcement(announcement)

    def _schedule_broadcast(self, data: bytes, start_s: float) -> _Broadcast | None:
        """Return None without the airtime. It yields to an occasion of the wake-up signal."""
        intake, radio = self._intake, self._intake.duty_cycle.radio
        datagram_bytes = min(radio.max_datagram_bytes, self._windows.config.max_datagram_bytes)
        layout = select_layout(len(data), datagram_bytes - FRAGMENT_OVERHEAD_BYTES)
        count = layout.block_count * timeline.count_round_fragments(layout.source_count)
        frame_bytes = layout.fragment_size_bytes + FRAGMENT_OVERHEAD_BYTES
        size_bytes = radio.broadcast_copy_count * count * (frame_bytes + DATAGRAM_OVERHEAD_BYTES)
        if not intake.duty_cycle.has_airtime(size_bytes, Priority.BROADCAST):
            return None
        spacing_s, object_id = (
            broadcasts.compute_spacing_s(frame_bytes, radio.bits_per_second),
            broadcasts.compute_object_id(data),
        )
        # Neighbors may share a frequency, and have the same round and the same object.
        start_s += self._windows.gateway_index % 2 * (count + 1) * spacing_s
        start_s = intake.signal_news.find_clear_time_s(start_s, count * spacing_s)
        frames = [
            TimedFrame(
                start_s + index * spacing_s, broadcasts.encode_frame(Fragment(object_id, index, row), index)
            )
            for index, row in enumerate(encode_fragments(data, layout)[:count])
        ]
        self._windows.set_round_frames(frames)
        intake.host.counters["round_broadcasts"] += 1
        return _Broadcast(data, layout, start_s, count * spacing_s)

    def _compute_slot_s(self, broadcast: _Broadcast, rank: int) -> float:
        """Return its time after the broadcast's start. Slots beyond the round's room divide the others."""
        parameters, radio = self._intake.parameters, self._intake.duty_cycle.radio
        airtimes = estimate_airtimes(
            radio, parameters.settings.vote_bit_count, parameters.settings.mask_bit_count
        )
        first_s = broadcast.duration_s + timeline.COMPUTATION_S
        room_s = max(
            timeline.MIN_SLOTS_LENGTH * parameters.round_period_s,
            (timeline.SLOTS_END - timeline.BROADCAST_START) * parameters.round_period_s - first_s,
        )
        slot_s = min(timeline.SLOT_FACTOR * airtimes.upload_s, room_s)
        lap, index = divmod(rank, int(room_s / slot_s))
        return first_s + (index + lap * GOLDEN_RATIO % 1) * slot_s
