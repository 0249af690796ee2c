"""A gateway's grid of occasions, the sensors that listen to it, and what is news to them (wake-signal.md)."""

import math
from collections.abc import Set

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.gateway import storage
from maskvote.gateway.broadcast_windows import GOLDEN_RATIO, BroadcastWindows
from maskvote.gateway.contacts import ContactLog
from maskvote.protocol import signals
from maskvote.protocol.broadcasts import TICKS_PER_SECOND
from maskvote.protocol.sensor_messages import MAX_SLEEP_S, FetchRequest, RequestSection, Section
from maskvote.protocol.signal_headers import derive_signal_key
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.training.plan_signal import ACCESS_MARGIN, SignalPlan

SIGNAL_TABLE = "signal_news"
# So many restarts in one occasion interval start the signal for the first time. Tampered sensors can claim
# them, so it is not repeated within the second.
MIN_RESTART_COUNT, RESTART_NEWS_S, MIN_RESTART_GAP_S = 10, 2400, 6 * 3600
UNKNOWN_LIFETIME_S = 2 * MAX_SLEEP_S  # A working sensor fetches from each of its gateways within this time.


class _Row(msgspec.Struct, array_like=True):
    """It exists once a sensor has listened. The gateway got the release at the Unix time `release_s`."""

    release_number: int
    release_s: float


class SignalNews:
    """Times are those of `windows`. `plan` is None while this gateway sends no signal.

    Only a sensor's last fetch here shows whether it listens. After a restart or a change of `plan`, the
    earlier sensors are *unknown*: they count as polling, but are paged.
    """

    def __init__(
        self,
        host: Host,
        windows: BroadcastWindows,
        node_key: Ed25519PrivateKey,
        cluster_id: bytes,
        contacts: ContactLog,
    ) -> None:
        self._host, self._windows, self._contacts = host, windows, contacts
        self.key, self.cluster_id = derive_signal_key(node_key), cluster_id
        self._key_hash = signals.compute_key_hash(self.key.public_key().public_bytes_raw())
        migrate_table(host.store, SIGNAL_TABLE)
        stored = storage.load_row(host, SIGNAL_TABLE, _Row)
        self.has_listeners, self._row = stored is not None, stored or _Row(0, -math.inf)
        self.plan: SignalPlan | None = None
        self.replanned_number = self.access_s = 0
        self.restart_s = -math.inf  # when many sensors were last found to have restarted
        self._scan_times_s: dict[int, float] = {}  # of the last sensors that have said so, oldest first
        # These four are disjoint. The informed listeners have fetched since the invitations changed.
        self._informed, self._uninformed, self._pollers = set[int](), set[int](), set[int]()
        self._unknown, self._unknown_s = set(contacts.rows), windows.get_time_s()
        self._settings: tuple[signals.SignalSettings, bytes, bytes] | None = None

    @property
    def release_s(self) -> float:
        """When this gateway got the deployed release."""
        return self._row.release_s

    def observe_update(
        self, plan: SignalPlan | None, access_s: int, release_number: int, replanned_number: int
    ) -> None:
        now_s = self._windows.get_time_s()
        if self.plan not in (None, plan):
            self._unknown, self._unknown_s = self._unknown | self._informed | self._uninformed, now_s
            self._informed, self._uninformed = set(), set()
        self.plan, self.access_s = plan, access_s
        if release_number != self._row.release_number or self._row.release_s > now_s:
            self._row = _Row(release_number, now_s)
            if self.has_listeners:
                self.write_row()
        if replanned_number != self.replanned_number:
            self._uninformed |= self._informed
            self.replanned_number, self._informed = replanned_number, set()
        self._notify_sender()

    def retain_sensors(self, sensors: Set[int]) -> None:
        for group in self._informed, self._uninformed, self._pollers, self._unknown:
            group &= sensors

    def count_sensors(self) -> tuple[int, int]:
        """Return how many of the sensors in contact listen, and how many do not."""
        if self._windows.get_time_s() > self._unknown_s + UNKNOWN_LIFETIME_S:
            self._unknown = set()
        return len(self._informed) + len(self._uninformed), len(self._pollers) + len(self._unknown)

    def has_uninformed_sensors(self) -> bool:
        return bool(self._uninformed or (self.replanned_number and self._unknown))

    def is_uninformed(self, sensor_index: int) -> bool:
        """Whether the sensor may listen, and may have got its sleep before the invitations changed."""
        return sensor_index in self._uninformed or sensor_index in self._unknown

    def get_occasion_s(self, occasion: int) -> int:
        """Return the middle of its signal. Neighboring gateways have different phases."""
        assert self.plan is not None
        phase = self._windows.gateway_index * GOLDEN_RATIO % 1
        return occasion * self.plan.interval_s + int(phase * self.plan.interval_s)

    def find_occasion(self, time_s: float) -> int:
        """Return the first occasion from `time_s` on."""
        assert self.plan is not None
        return math.ceil((time_s - self.get_occasion_s(0)) / self.plan.interval_s)

    def find_clear_time_s(self, start_s: float, duration_s: float) -> float:
        """Delay a transmission past an occasion that it could meet. The times are the `duration_clock`'s."""
        if (plan := self.plan) is None or not self.has_listeners:
            return start_s
        offset_s = self._windows.offset_s + plan.signal_s / 2
        occasion_s = (
            self.get_occasion_s(self.find_occasion(start_s + offset_s - plan.max_airtime_s)) - offset_s
        )
        return occasion_s + plan.max_airtime_s if occasion_s < start_s + duration_s else start_s

    def get_settings(self) -> signals.SignalSettings:
        """Each gateway's check is its first occasion in a check interval of the cloud's clock."""
        plan = self.plan
        assert plan is not None
        lead_s = self._windows.offset_s - self._contacts.estimate_cloud_offset_s()
        phase = round(lead_s / plan.interval_s) % plan.check_length
        ticks = math.floor(plan.signal_s * TICKS_PER_SECOND)
        # In a scan's first interval, as many sensors fetch as the channel carries.
        scan_length = min(
            int(self.access_s / ACCESS_MARGIN / plan.interval_s).bit_length(), signals.MAX_SCAN_LENGTH
        )
        return signals.SignalSettings(
            self._key_hash, plan.interval_s, plan.check_length, phase, ticks, scan_length
        )

    def build_sections(
        self,
        sensor_index: int,
        request: FetchRequest,
        sleep_s: float,
        is_download: bool,
    ) -> dict[Section, bytes]:
        """Record a fetch, and return its reply's sections.

        The clock is that of the next fetch, so a repeated reply keeps its ETag. A download has none unless
        the sensor lacks the settings, so that the other gateway can continue it.
        """
        for group in self._informed, self._uninformed, self._pollers, self._unknown:
            group.discard(sensor_index)
        if (held_id := request.sections.get(RequestSection.SIGNAL)) is None or self.plan is None:
            self._pollers.add(sensor_index)
            return {}
        if held_id == signals.SCANNED_SECTION:
            self._record_restart(sensor_index, self.plan)
        self._informed.add(sensor_index)
        if not self.has_listeners:
            self.has_listeners = True
            self.write_row()
            self._notify_sender()
        settings = self.get_settings()
        if self._settings is None or self._settings[0] != settings:
            section = signals.encode_signal_settings(settings)
            self._settings = settings, section, signals.compute_settings_id(section)
        _, section, settings_id = self._settings
        sections = {} if held_id.startswith(settings_id) else {Section.SIGNAL_SETTINGS: section}
        if sections or not is_download:
            wake_s = self._windows.get_time_s() + min(sleep_s, MAX_SLEEP_S) - self.get_occasion_s(0)
            sections[Section.SIGNAL_CLOCK] = signals.encode_signal_clock(round(wake_s * TICKS_PER_SECOND))
        return sections

    def write_row(self) -> None:
        storage.save_row(self._host, SIGNAL_TABLE, self._row if self.has_listeners else None)

    def is_restart_news(self, time_s: float) -> bool:
        return bool(self.access_s) and time_s < self.restart_s + RESTART_NEWS_S

    def _record_restart(self, sensor_index: int, plan: SignalPlan) -> None:
        """Restarted sensors have lost their wakes, so the pages must list them again."""
        times_s, now_s = self._scan_times_s, self._windows.get_time_s()
        times_s.pop(sensor_index, None)
        times_s[sensor_index] = now_s
        if len(times_s) < MIN_RESTART_COUNT:
            return
        oldest_s = times_s.pop(next(iter(times_s)))
        if now_s - oldest_s <= plan.interval_s and now_s >= self.restart_s + MIN_RESTART_GAP_S:
            self._uninformed |= self._informed
            self.restart_s, self._informed = now_s, set()
            self._host.record_event("district_restarted")
            self._notify_sender()

    def _notify_sender(self) -> None:
        if not self.has_listeners:
            return
        self._windows.signal_grid_s = self.plan and (self.get_occasion_s(0), self.plan.interval_s)
        if self._windows.on_change is not None:
            self._windows.on_change()
