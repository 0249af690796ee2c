"""Builds the frames of each occasion with news: signal, header, pages and release (wake-signal.md)."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from maskvote.gateway.broadcast_announcer import estimate_release_delay_s
from maskvote.gateway.broadcast_object import EncodedRelease, encode_release_object, may_release_be_withdrawn
from maskvote.gateway.broadcast_windows import TimedFrame
from maskvote.gateway.duty_cycle import Priority
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.gateway.wakes import WakePlanner
from maskvote.protocol import broadcasts, signals
from maskvote.protocol.broadcasts import TICKS_PER_SECOND, Fragment, compute_spacing_s
from maskvote.protocol.coap import DATAGRAM_OVERHEAD_BYTES
from maskvote.protocol.erasure_code import encode_fragments
from maskvote.protocol.releases import CertifiedRelease
from maskvote.protocol.signal_headers import (
    FRAME_HASH_SIZE_BYTES,
    MAX_FIXED_BYTES,
    MAX_RUN_LENGTH,
    NONCE_SIZE_BYTES,
    Header,
    Run,
    compute_frame_hash,
    sign_header,
)
from maskvote.protocol.varints import encode_varints
from maskvote.training.plan_signal import SignalPlan

HEADER_COPY_COUNT = 3
VERIFICATION_TICKS, RUN_GAP_TICKS = 16, 8  # for the sensor to check the signature, and to start its radio
# Most sensors check within this many occasions of a check, or of a release's expected time.
BUSY_OCCASION_COUNT = 16
URGENT_CHECK_COUNT = 2  # For this many checks, a release has priority over a running schedule's votes.
MAX_DUE_ERROR = 4  # occasions, after which another expected time is news
MIN_PAGE_COUNT, MAX_PAGE_BYTES = 7, 255  # Every sensor listens to one page, so larger ones would cost more.
MIN_ENTRY_BYTES = 2
# A district's sensor indexes may have a common stride, which fills pages unevenly if it divides their count.
_PAGE_COUNTS = (1, 2, 3, 5, 7, 11, 13, 17, 19, 23, 29, 31, 37, 41, 43, 47, 53, 59, 61)


class _Pages(NamedTuple):
    """`is_truncated`: later wakes did not fit, and follow at the next check."""

    frames: list[bytes]
    has_standby: bool
    is_truncated: bool


class OccasionBuilder:
    """A release is news for a longest sleep, after which every sensor has polled. Invitations are news while
    their schedule runs, if a listener has not fetched since they changed. Both are news after a district's
    restart.
    """

    def __init__(self, intake: VoteIntake) -> None:
        self._intake, self._news, self._windows = intake, intake.signal_news, intake.broadcast_windows
        self._planner = WakePlanner(intake)
        self._last_start_s = -math.inf  # of an occasion, on the clock of `_windows`
        self._due_occasion: int | None = None
        self._announced_occasions: set[int] = set()  # earlier values too, which some sensors still hold
        self._encoded: tuple[CertifiedRelease, EncodedRelease, list[bytes]] | None = None

    def get_next_start_s(self) -> float:
        """Return the next occasion's start on the host's `duration_clock`, or infinity without news."""
        plan = self._news.plan
        if plan is None or not self._news.has_listeners:
            return math.inf
        start_s = self._news.get_occasion_s(self._find_next_occasion(plan)) - plan.signal_s / 2
        has_news = (
            self._is_release_news(start_s) or self._news.is_restart_news(start_s) or self._is_schedule_news()
        )
        return start_s - self._windows.offset_s if has_news else math.inf

    def take_frames(self) -> list[TimedFrame]:
        """Call this at `get_next_start_s`. The duty cycle admits all of an occasion's frames, or none."""
        intake, plan = self._intake, self._news.plan
        assert plan is not None
        occasion = self._find_next_occasion(plan)
        self._last_start_s = start_s = self._news.get_occasion_s(occasion) - plan.signal_s / 2
        if not intake.is_serving:
            return []
        check = self._news.get_settings().find_check(occasion + 1)
        check -= plan.check_length
        fragments = self._select_fragments(plan, occasion) if self._is_release_news(start_s) else []
        pages = self._build_pages(plan, occasion, fragments)
        is_announcing = self._update_due_occasion()
        is_restart = self._news.is_restart_news(start_s)
        if not (fragments or pages.frames or is_announcing or is_restart):
            return []
        priority = (
            Priority.BROADCAST
            if is_restart
            else self._select_priority(plan, occasion, check, pages.is_truncated)
        )
        if priority is None:
            return []
        frames = self._build_frames(
            plan, self._build_header(occasion, check, pages, bool(fragments)), pages, fragments
        )
        size_bytes = sum(len(frame.data) + DATAGRAM_OVERHEAD_BYTES for frame in frames)
        if not intake.duty_cycle.has_airtime(
            intake.duty_cycle.radio.broadcast_copy_count * size_bytes, priority
        ):
            intake.host.counters["signals_suppressed"] += 1
            return []
        intake.host.counters["signals"] += 1
        return frames

    def _find_next_occasion(self, plan: SignalPlan) -> int:
        """An occasion that has just begun is still sent."""
        earliest_s = max(self._last_start_s + 1, self._windows.get_time_s() - plan.signal_s / 4)
        return self._news.find_occasion(earliest_s + plan.signal_s / 2)

    def _is_release_news(self, time_s: float) -> bool:
        intake = self._intake
        is_recent = time_s < self._news.release_s + intake.get_max_sleep_s()
        return intake.release is not None and (is_recent or self._news.is_restart_news(time_s))

    def _is_schedule_news(self) -> bool:
        intake = self._intake
        is_running = intake.certified.version.is_training or intake.is_release_pending
        return is_running and not intake.is_stale and self._news.has_uninformed_sensors()

    def _update_due_occasion(self) -> bool:
        """Return whether a release is expected. Its announced time changes rarely, since that is news."""
        delay_s = estimate_release_delay_s(self._intake) if self._is_schedule_news() else None
        due = None if delay_s is None else self._news.find_occasion(self._windows.get_time_s() + delay_s)
        if due is None or self._due_occasion is None or abs(due - self._due_occasion) > MAX_DUE_ERROR:
            self._due_occasion = due
            self._announced_occasions = set() if due is None else self._announced_occasions | {due}
        return due is not None

    def _select_priority(
        self, plan: SignalPlan, occasion: int, check: int, is_truncated: bool
    ) -> Priority | None:
        """Return None to leave the channel to the votes. Priority.UNTRUSTED takes only spare airtime."""
        intake, release_s = self._intake, self._news.release_s
        starts = check, self._news.find_occasion(max(release_s, 0.0)), *self._announced_occasions
        is_busy = any(0 <= occasion - start < BUSY_OCCASION_COUNT for start in starts)
        is_paused = intake.schedule is not None and intake.schedule.is_paused
        is_voting = (
            intake.certified.version.is_training
            and not is_paused
            and intake.get_remaining_s() <= intake.parameters.round_period_s
        )
        if not is_busy:
            return None if is_voting else Priority.UNTRUSTED
        is_urgent = intake.release is not None and (
            self._windows.get_time_s() < release_s + URGENT_CHECK_COUNT * plan.check_interval_s
        )
        return Priority.BROADCAST if is_urgent or is_truncated or not is_voting else Priority.UNTRUSTED

    def _select_fragments(self, plan: SignalPlan, occasion: int) -> list[bytes]:
        """Each occasion continues the fragments of the previous one, so a sensor can combine them."""
        intake = self._intake
        if intake.release is None or may_release_be_withdrawn(intake):
            return []
        if self._encoded is None or self._encoded[0] is not intake.release:
            encoded = encode_release_object(intake, plan.check_interval_s)
            self._encoded = intake.release, encoded, encode_fragments(encoded.data, encoded.content.layout)
        _, encoded, rows = self._encoded
        affordable_count = math.ceil((plan.max_airtime_s - plan.signal_s) / encoded.spacing_s)
        count = min(encoded.fragment_count, affordable_count, MAX_RUN_LENGTH)
        indexes = [(occasion * count + offset) % len(rows) for offset in range(count)]
        frames = (Fragment(encoded.content.object_id, index, rows[index]) for index in indexes)
        return [broadcasts.encode_frame(frame, frame.index) for frame in frames]

    def _build_pages(self, plan: SignalPlan, occasion: int, fragments: list[bytes]) -> _Pages:
        """A standby pages a district only while its primary is unreachable."""
        intake, news, bits_per_second = (
            self._intake,
            self._news,
            self._intake.duty_cycle.radio.bits_per_second,
        )
        if not self._is_schedule_news():
            return _Pages([], False, False)
        replicators = intake.districts.replicators
        districts = [
            item for item in intake.districts if item.is_primary or not replicators[item.index].is_connected
        ]
        lead_s = news.get_occasion_s(occasion) - self._windows.get_time_s()
        delays_s = sorted(
            (math.ceil(sleep_s - lead_s), sensor_index)
            for district in districts
            for sensor_index, sleep_s in self._planner.list_vote_sleeps(district, lead_s + plan.max_airtime_s)
            if news.is_uninformed(sensor_index)
        )
        page_bytes = min(self._get_datagram_bytes(), MAX_PAGE_BYTES)
        spare_s = plan.max_airtime_s - plan.signal_s - self._sum_airtime_s(fragments)
        header_bytes = min(
            signals.MAX_HEADER_BYTES, signals.MAX_PART_COUNT * (page_bytes - signals.PART_OVERHEAD_BYTES)
        )
        max_count = min(
            max(MIN_PAGE_COUNT, int(spare_s / compute_spacing_s(page_bytes, bits_per_second))),
            (header_bytes - MAX_FIXED_BYTES) // FRAME_HASH_SIZE_BYTES - len(fragments),
            MAX_RUN_LENGTH,
        )
        frames, entry_count = encode_pages([item[::-1] for item in delays_s], page_bytes, max_count)
        has_standby = not all(district.is_primary for district in districts)
        return _Pages(frames, has_standby, entry_count < len(delays_s))

    def _build_header(self, occasion: int, check: int, pages: _Pages, has_release: bool) -> Header:
        """Return it without its runs."""
        content = self._encoded[1].content if has_release and self._encoded else None
        due, access_s = (
            self._due_occasion,
            self._news.access_s * self._news.is_restart_news(self._last_start_s),
        )
        facts = encode_varints(
            content.number if content else 0,
            self._news.replanned_number,
            due or 0,
            pages.has_standby,
            pages.is_truncated * check,
            int(max(0.0, self._news.restart_s)),
        )
        news_id = signals.compute_news_id(facts)
        if content is not None and due is None and not pages.frames and not access_s:
            news_id = signals.get_release_news_id(content.number)
        return Header(
            occasion,
            self._intake.host.get_random_bytes(NONCE_SIZE_BYTES),
            news_id,
            release=content,
            due_occasions=None if due is None else min(max(0, due - occasion), 2**17 - 1),
            pages_standby=pages.has_standby,
            access_s=access_s,
        )

    def _build_frames(
        self, plan: SignalPlan, header: Header, pages: _Pages, fragments: list[bytes]
    ) -> list[TimedFrame]:
        index, bits_per_second = self._windows.gateway_index, self._intake.duty_cycle.radio.bits_per_second
        start_s = self._last_start_s - self._windows.offset_s
        header_s, header_ticks = start_s + plan.signal_s, 0
        while True:  # The header has the times that follow from its own size.
            signed, body = self._plan_body(header, header_ticks + VERIFICATION_TICKS, pages.frames, fragments)
            data = sign_header(signed, self._news.key, self._news.cluster_id, index)
            parts = signals.split_header(index, data, self._get_datagram_bytes())
            copies = HEADER_COPY_COUNT * [signals.encode_signal_frame(part, part.index) for part in parts]
            if (needed_ticks := self._count_ticks(copies)) <= header_ticks:
                break
            header_ticks = needed_ticks
        frames, time_s = list[TimedFrame](), start_s
        while True:
            delay_ticks = int((header_s - time_s) * TICKS_PER_SECOND)
            signal = signals.Signal(index, header.news_id, delay_ticks, header_ticks)
            frame = TimedFrame(time_s, signals.encode_signal_frame(signal, len(frames)))
            if (time_s := time_s + compute_spacing_s(len(frame.data), bits_per_second)) > header_s:
                break
            frames.append(frame)
        for run, datagrams in [(Run(0, header_ticks, ()), copies), *body]:
            for position, datagram in enumerate(datagrams):
                ticks = run.start_ticks + run.duration_ticks * position / len(datagrams)
                frames.append(TimedFrame(header_s + ticks / TICKS_PER_SECOND, datagram))
        return frames

    def _plan_body(
        self, header: Header, start_ticks: int, pages: list[bytes], fragments: list[bytes]
    ) -> tuple[Header, list[tuple[Run, list[bytes]]]]:
        body = []
        for name, frames in (("pages", pages), ("fragments", fragments)):
            if frames:
                hashes = tuple(compute_frame_hash(header.nonce, frame) for frame in frames)
                run = Run(start_ticks, self._count_ticks(frames), hashes)
                header, start_ticks = (
                    replace(header, **{name: run}),
                    start_ticks + run.duration_ticks + RUN_GAP_TICKS,
                )
                body.append((run, frames))
        return header, body

    def _count_ticks(self, frames: list[bytes]) -> int:
        return math.ceil(self._sum_airtime_s(frames) * TICKS_PER_SECOND)

    def _sum_airtime_s(self, frames: list[bytes]) -> float:
        """The frames are evenly spaced."""
        size_bytes = max(map(len, frames), default=0)
        return len(frames) * compute_spacing_s(size_bytes, self._intake.duty_cycle.radio.bits_per_second)

    def _get_datagram_bytes(self) -> int:
        return min(self._intake.duty_cycle.radio.max_datagram_bytes, self._windows.config.max_datagram_bytes)


def encode_pages(
    delays_s: Sequence[tuple[int, int]], page_bytes: int, max_count: int
) -> tuple[list[bytes], int]:
    """Return up to `max_count` pages, and how many of the first (sensor index, delay) pairs they hold."""
    counts = [count for count in _PAGE_COUNTS if count <= max_count]
    entry_count = min(len(delays_s), counts[-1] * page_bytes // MIN_ENTRY_BYTES)
    while entry_count:
        smallest_bytes = math.inf  # of the largest page
        for count in counts:
            if count * page_bytes >= MIN_ENTRY_BYTES * entry_count or count in counts[-3:]:
                pages = signals.build_pages(delays_s[:entry_count], count)
                frames = [signals.encode_signal_frame(page, page.index) for page in pages]
                if (smallest_bytes := min(smallest_bytes, max(map(len, frames)))) <= page_bytes:
                    return frames, entry_count
        entry_count = int(entry_count * page_bytes / smallest_bytes)
    return [], 0
