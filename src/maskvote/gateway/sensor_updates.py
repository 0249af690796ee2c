"""What a gateway sends to a sensor that fetches: a version if it is to vote, and a newer release."""

import hashlib
from collections import OrderedDict
from dataclasses import dataclass
from functools import cached_property

from msgspec.structs import replace

from maskvote.gateway.broadcast_announcer import BroadcastAnnouncer
from maskvote.gateway.duty_cycle import Priority
from maskvote.gateway.round_broadcaster import RoundBroadcaster
from maskvote.gateway.sleep_limits import SleepLimits
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.gateway.wakes import MIN_OVERDUE_SLEEP, WakePlan, WakePlanner
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol import updates
from maskvote.protocol.releases import CertifiedRelease
from maskvote.protocol.round_broadcasts import ROUND_KINDS
from maskvote.protocol.sensor_messages import FetchReply, FetchRequest, Participation, Section
from maskvote.protocol.signals import has_model_section
from maskvote.protocol.varints import encode_varint
from maskvote.protocol.versions import CertifiedVersion
from maskvote.protocol.votes import Outcome
from maskvote.training.plan_round_broadcast import COMPUTATION_S

MAX_PINNED_UPDATE_COUNT = 1024
CAPABILITIES = messages.Capability.REPORT_EXTENSIONS | messages.Capability.BROADCAST_ROUNDS
MAX_DELTA_SHARE = 0.4  # of a round's broadcast. A voter that lacks less downloads it, if airtime is spare.
_UNKNOWN_BASE = -1
# The version is last, because the teacher and the release can be coded against it.
_OMISSION_ORDER = Section.LABEL_PAGE, Section.SHARED_CLIPS, Section.TEACHER, Section.RELEASE, Section.VERSION


@dataclass(frozen=True)
class Update:
    """The encoded sections of a fetch reply."""

    data: bytes

    @cached_property
    def etag(self) -> bytes:
        return hashlib.sha256(self.data).digest()[: messages.ETAG_SIZE_BYTES]


NO_UPDATE = Update(b"")


def _encode_update(request: FetchRequest, sections: dict[Section, bytes]) -> Update:
    """Add the capabilities on request, and omit large sections to keep the sensor's reply limit."""
    if messages.RequestSection.CAPABILITIES in request.sections:
        sections = sections | {Section.CAPABILITIES: encode_varint(CAPABILITIES)}
    data = messages.encode_sections(sections)
    if limit := request.sections.get(messages.RequestSection.REPLY_LIMIT):
        available_bytes = messages.decode_reply_limit(limit) - messages.FETCH_HEADER.size
        kept = dict(sections)
        for kind in _OMISSION_ORDER:
            if len(data) > available_bytes and kind in kept:
                kept[Section.OMITTED] = encode_varint(len(kept.pop(kind)))
                data = messages.encode_sections(kept)
    return Update(data) if data else NO_UPDATE


class UpdateCache:
    """Encodes the current version once per base, and keeps older updates for downloads that resume."""

    def __init__(self, intake: VoteIntake) -> None:
        self._intake, self._planner = intake, WakePlanner(intake)
        self._announcer = BroadcastAnnouncer(intake, self._planner)
        self._sleep_limits, self._rounds = SleepLimits(), RoundBroadcaster(intake)
        self._clock_id = intake.host.get_random_bytes(messages.CLOCK_ID_SIZE_BYTES)
        self._certified: CertifiedVersion | None = None
        self._versions: dict[int, bytes] = {}
        self._pinned: OrderedDict[bytes, Update] = OrderedDict()

    def build_fetch_reply(self, sensor_index: int, request: FetchRequest) -> tuple[bytes, Update]:
        """Return the encoded reply and the update in it."""
        report_sections = self._intake.reports.handle_fetch(sensor_index, request)
        request = self._limit_deltas(sensor_index, request)
        if request.is_query:
            return self._build_query_reply(request, report_sections)
        intake, version = self._intake, self._intake.certified.version
        lacks_release = intake.release is not None and intake.release.release.number > request.held_release
        label_sections = self._build_label_sections(sensor_index, request)
        is_abstaining = intake.review.is_abstaining(request) and not label_sections  # They may suffice.
        if staged := intake.find_staged_release(sensor_index, request.held_release):  # It is never broadcast.
            plan, announcement = (
                self._planner.plan_wake(sensor_index, is_abstaining, True),
                dict[Section, bytes](),
            )
        else:
            plan, announcement = self._announcer.plan_wake(
                sensor_index, request, is_abstaining, lacks_release
            )
        is_invited = plan.participation is not Participation.NOT_INVITED
        # A sensor that is ahead would take the status of this gateway's round for that of its own.
        is_behind = request.held_version > version.number
        participation = Participation.VOTE_NEEDED if is_invited and is_behind else plan.participation
        # The last version of such a schedule raises the limit on the sleep.
        has_new_limit = version.invites_everyone and not version.is_training
        includes_version = is_invited or request.needs_version or has_new_limit
        if staged and plan.includes_release:
            sections = self._encode_models(request, includes_version, staged)
        else:
            sections = self.build_model_sections(request, includes_version, plan.includes_release)
        sections |= report_sections | label_sections | announcement
        if participation is Participation.VOTE_NEEDED:
            sections |= self._build_review_sections(sensor_index, request)
            sections, delay_s = self._plan_vote(sensor_index, request, sections, plan)
            if delay_s:
                sections = report_sections  # An announcement counts from the planned wake.
                participation, plan = (
                    Participation.NOT_INVITED,
                    plan._replace(sleep_s=delay_s, retry_periods=1),
                )
        sections |= self._sleep_limits.build_sections(version, request.held_version, sections)
        if request.needs_clock:
            sections = self._add_clock_sections(sections)
        if request.needs_usage:
            sections[Section.USAGE] = messages.encode_usage(intake.radio_meter.get_hourly_bytes(sensor_index))
        sleep_s = min(plan.sleep_s, version.max_sleep_s or plan.sleep_s)
        sections |= intake.signal_news.build_sections(
            sensor_index, request, sleep_s, has_model_section(sections)
        )
        reply = FetchReply(
            Outcome.UNKNOWN,
            participation,
            intake.parameters.round_period_s,
            intake.get_remaining_s(),
            sleep_s,
            plan.retry_periods,
        )
        return self._encode_reply(sensor_index, request, reply, sections)

    def build_release_reply(self, sensor_index: int, request: FetchRequest) -> tuple[bytes, Update] | None:
        """Answer at a stale gateway. Return None unless the sensor lacks the release, and is admitted.

        The sleep is short, because the partner may hold a later release, or an invitation.
        """
        intake, period_s = self._intake, self._intake.parameters.round_period_s
        request = self._limit_deltas(sensor_index, request)
        if request.is_query or not (sections := self.build_model_sections(request, False, True)):
            return None
        plan = self._planner.plan_wake(sensor_index, False, True)
        if not plan.includes_release:
            return None
        sections |= intake.reports.handle_fetch(sensor_index, request)
        sleep_s = MIN_OVERDUE_SLEEP * period_s
        reply = FetchReply(
            Outcome.UNKNOWN, Participation.NOT_INVITED, period_s, 0, sleep_s, plan.retry_periods
        )
        return self._encode_reply(sensor_index, request, reply, sections)

    def build_model_sections(
        self, request: FetchRequest, includes_version: bool, includes_release: bool
    ) -> dict[Section, bytes]:
        """Return the version and the release if they are included and newer, with the key set they need."""
        return self._encode_models(
            request, includes_version, self._intake.release if includes_release else None
        )

    def _encode_models(
        self, request: FetchRequest, includes_version: bool, release: CertifiedRelease | None
    ) -> dict[Section, bytes]:
        intake, certified, sections = self._intake, self._intake.certified, {}
        base_number = request.held_version
        if includes_version and base_number < certified.version.number:
            sections[Section.VERSION], base_number = (
                self._encode_version(base_number),
                certified.version.number,
            )
        if (
            release is not None
            and release.release.number > request.held_release
            and release.key_set.generation == certified.key_set.generation
        ):
            bases = intake.get_levels(0), intake.get_levels(base_number)
            release_base = None
            if request.supports_release_base:
                release_base = intake.release_bases.get_levels(request.held_release)
            sections[Section.RELEASE] = updates.encode_shortest_release(
                release, intake.parameters.settings, bases, release_base
            )
        if sections and request.key_generation != certified.key_set.generation:
            sections[Section.KEY_SET] = updates.encode_key_set(certified.key_set)
        return sections

    def pin_update(self, update: Update) -> None:
        self._pinned[update.etag] = update
        self._pinned.move_to_end(update.etag)
        if len(self._pinned) > MAX_PINNED_UPDATE_COUNT:
            self._pinned.popitem(last=False)

    def find_update(self, sensor_index: int, request: FetchRequest, etag: bytes) -> Update | None:
        """Models and shared clips are the same at both gateways, so their download survives a failover."""
        release = self._intake.find_staged_release(sensor_index, request.held_release) or self._intake.release
        # A resumed request does not say how its first block was coded.
        requests = [replace(request, supports_release_base=flag) for flag in (True, False)]
        candidates = (
            Update(messages.encode_sections(self._encode_models(variant, *included) | review))
            for variant in requests
            for review in ({}, self._build_review_sections(sensor_index, request))
            for included in ((True, release), (True, None), (False, release))
        )
        return self._pinned.get(etag) or next(
            (item for item in candidates if item.data and item.etag == etag), None
        )

    def _limit_deltas(self, sensor_index: int, request: FetchRequest) -> FetchRequest:
        """Withdraw the base of a sensor whose deltas have failed, and of a query, which counts no offer."""
        if request.supports_release_base and (
            request.is_query
            or self._intake.release_bases.has_exhausted_offers(sensor_index, request.held_release)
        ):
            return replace(request, supports_release_base=False)
        return request

    def _plan_vote(
        self, sensor_index: int, request: FetchRequest, sections: dict[Section, bytes], plan: WakePlan
    ) -> tuple[dict[Section, bytes], float]:
        """Return the sections for a voter, and its sleep if it has to wait for them, or else 0.

        In a broadcast round, a voter that could listen downloads only with spare airtime, and in time.
        """
        intake = self._intake
        if plan.includes_release:
            return sections, 0.0
        can_listen = (
            request.capabilities & messages.Capability.BROADCAST_ROUNDS and Section.VERSION in sections
        )
        if not can_listen or not self._planner.is_round_broadcast():
            return sections, self._defer_vote(sensor_index, sections, plan)
        data, size_bytes = self._encode_round(), sum(map(len, sections.values()))
        is_spare = intake.duty_cycle.has_airtime(size_bytes, Priority.UNTRUSTED)
        intake.admission.votes.admit_sensor(sensor_index, intake.host.duration_clock.get_time_s())
        if not is_spare or size_bytes > MAX_DELTA_SHARE * len(data):
            sleep_s = min(plan.sleep_s, intake.certified.version.max_sleep_s or plan.sleep_s)
            if section := self._rounds.announce_broadcast(sensor_index, data, sleep_s):
                kept = {kind: content for kind, content in sections.items() if kind not in ROUND_KINDS}
                return kept | {Section.ROUND_BROADCAST: section}, 0.0
        if is_spare and not 0 < intake.get_remaining_s() < COMPUTATION_S:
            return sections, 0.0
        intake.host.counters["votes_deferred"] += 1
        return sections, self._planner.compute_retry_sleep_s(sensor_index)

    def _encode_round(self) -> bytes:
        """Return the round's sections for a voter with any held version, except the shared clips."""
        request = FetchRequest(_UNKNOWN_BASE)
        sections = self._encode_models(request, True, None) | self._build_review_sections(0, request)
        sections.pop(Section.SHARED_CLIPS, None)
        return messages.encode_sections(sections)

    def _defer_vote(self, sensor_index: int, sections: dict[Section, bytes], plan: WakePlan) -> float:
        """Return the sleep of a voter whose download has to wait, or 0."""
        if sections.keys().isdisjoint((Section.VERSION, Section.TEACHER, Section.SHARED_CLIPS)):
            return 0.0
        host, size_bytes = self._intake.host, sum(map(len, sections.values()))
        now_s = host.duration_clock.get_time_s()
        delay_s = self._intake.admission.votes.defer_download(sensor_index, size_bytes, now_s, plan.sleep_s)
        host.counters["votes_deferred"] += bool(delay_s)
        return delay_s

    def _build_review_sections(self, sensor_index: int, request: FetchRequest) -> dict[Section, bytes]:
        intake = self._intake
        return intake.review.build_sections(
            sensor_index, request, intake.parameters.settings, intake.get_levels(0)
        )

    def _encode_reply(
        self, sensor_index: int, request: FetchRequest, reply: FetchReply, sections: dict[Section, bytes]
    ) -> tuple[bytes, Update]:
        """Add the outcomes that `request` asks for."""
        intake = self._intake
        if updates.is_release_delta(sections.get(Section.RELEASE, b"")):
            intake.release_bases.record_offer(sensor_index, request.held_release)
        if request.acknowledged_round:
            reply = replace(reply, outcome=intake.resolve_outcome(sensor_index, request.acknowledged_round))
        if request.unlogged_round:
            outcome = intake.resolve_uncounted_vote(sensor_index, request.unlogged_round)
            reply = replace(reply, unlogged_outcome=outcome)
        update = _encode_update(request, sections)
        return messages.encode_fetch_reply(reply) + update.data, update

    def _build_label_sections(self, sensor_index: int, request: FetchRequest) -> dict[Section, bytes]:
        key_set = self._intake.certified.key_set
        if request.key_generation > key_set.generation:
            return {}
        page = self._intake.reports.find_label_page(sensor_index, request.label_cursor, key_set.generation)
        if page is None:
            return {}
        self._intake.reports.contacts.record_label_page(sensor_index)
        sections = {Section.LABEL_PAGE: page}
        if request.key_generation < key_set.generation:
            sections[Section.KEY_SET] = updates.encode_key_set(key_set)
        return sections

    def _build_query_reply(
        self, request: FetchRequest, sections: dict[Section, bytes]
    ) -> tuple[bytes, Update]:
        sections |= self.build_model_sections(request, request.needs_version, request.needs_version)
        update = _encode_update(
            request, self._add_clock_sections(sections) if request.needs_clock else sections
        )
        reply = FetchReply(
            Outcome.UNKNOWN, Participation.NOT_INVITED, self._intake.parameters.round_period_s, 0, 0
        )
        return messages.encode_fetch_reply(reply) + update.data, update

    def _add_clock_sections(self, sections: dict[Section, bytes]) -> dict[Section, bytes]:
        time_s = int(self._intake.host.duration_clock.get_time_s()) % 2**32
        reading = messages.encode_clock_reading(messages.ClockReading(self._clock_id, time_s))
        return sections | {Section.CLOCK: reading}

    def _encode_version(self, base_number: int) -> bytes:
        intake = self._intake
        if intake.certified is not self._certified:
            self._certified, self._versions = intake.certified, {}
        if (data := self._versions.get(base_number)) is not None:
            return data
        base_levels, delta = intake.get_levels(base_number), intake.get_encoded_delta(base_number)
        if base_number != _UNKNOWN_BASE and base_levels is None and delta is None:
            return self._encode_version(_UNKNOWN_BASE)  # so that the retained versions bound this cache
        bases = intake.get_levels(0), base_levels
        data = updates.encode_version(intake.certified, intake.parameters.settings, bases, delta)
        return self._versions.setdefault(base_number, data)
