"""Joins a sensor's agent to its sockets, its clips and the score file."""

import time
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np
from numpy.typing import NDArray

from maskvote.errors import InputError, StorageError
from maskvote.field.nights import compute_score_bins
from maskvote.model.assessment import Assessment
from maskvote.model.model_file import Model
from maskvote.model.phases import PhaseKind
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.releases import Release, compute_release_hash
from maskvote.protocol.reports import NO_SCORE_BIN
from maskvote.protocol.versions import Version
from maskvote.runtime.device import read_device_status
from maskvote.runtime.host import Host
from maskvote.runtime.logs import log_event
from maskvote.runtime.scrubbing import start_scrubbing
from maskvote.sensor.agent import SensorAgent, WakeResult
from maskvote.sensor.broadcast_socket import BroadcastSocket
from maskvote.sensor.carrier_file import CarrierSocket
from maskvote.sensor.clip_history import HISTORY_TABLE, ClipHistory
from maskvote.sensor.config import Enrollment, SensorConfig
from maskvote.sensor.gateway_socket import GatewaySocket, SocketAddress
from maskvote.sensor.ledger import Boot
from maskvote.sensor.local_clips import (
    CLIP_TABLE,
    LOCAL_LABEL_TABLE,
    ClipSet,
    LocalClips,
    score_clips,
    write_scores,
)
from maskvote.sensor.migration import migrate_state
from maskvote.sensor.schedule import WakeScheduler
from maskvote.sensor.start_marker import StartMarker
from maskvote.sensor.state import ADDRESS_TABLE, BATCH_TABLE, IMPORT_OFFSET_TABLE
from maskvote.sensor.votes import VoteComputer
from maskvote.training.review_votes import NO_LABEL

SCORES_FILE_NAME = "scores.csv"
MAX_SCAN_INTERVAL_S = 60.0
SCAN_SLICE_S = 0.05
# A reset loses the running time since the ledger was saved, which is at most this share of it.
MAX_UNSAVED_UPTIME_SHARE, MIN_SAVE_INTERVAL_S = 1 / 30, 2.0
MAX_FIRST_SCAN_WAIT_S = 10.0  # The first wake waits this long for the labels and scores of new clips.
SCRUB_INTERVAL_S = 86400.0


class SensorProcess:
    """`on_idle` gets the time to the next wake whenever neither a wake nor a scan is in progress.

    The device may then power off for that time.
    """

    def __init__(
        self,
        host: Host,
        config: SensorConfig,
        enrollment: Enrollment,
        on_idle: Callable[[float], None] | None = None,
        boot: Boot | None = None,
    ) -> None:
        self._host, self._config, self._settings = host, config, enrollment.parameters.settings
        self._votes = VoteComputer(enrollment)
        migrate_state(host.store, config, enrollment)
        self._start_marker = StartMarker(host, config, enrollment.cluster_id)
        self._start_marker.ensure_ledger()
        self._agent = agent = SensorAgent(
            host, config, enrollment, self._send_datagram, self._count_addresses, boot
        )
        agent.clock.can_power_off, agent.budget.needs_usage = on_idle is not None, True
        agent.device.read_section = partial(read_device_status, config.battery_path)
        self._start_marker.restrict_models(agent)
        addresses = agent.store.load_row(ADDRESS_TABLE, dict[str, list[SocketAddress]]) or {}
        self._sockets = {
            gateway.index: GatewaySocket(
                gateway,
                config.max_datagram_bytes,
                partial(agent.handle_datagram, gateway.index),
                host.counters,
                addresses.get(gateway.address, ()),
                self._save_addresses,
            )
            for gateway in config.gateways
        }
        radio, address = enrollment.parameters.radio, config.broadcast_address
        if address := radio.broadcast_address if radio and address is None else address:
            agent.listener.receiver = agent.rounds.receiver = BroadcastSocket(
                address, config.max_datagram_bytes
            )
            if config.carrier_path is not None and not agent.clock.can_power_off:
                agent.signal.attach_receiver(
                    CarrierSocket(address, config.max_datagram_bytes, config.carrier_path)
                )
        self._scheduler = WakeScheduler(agent, self._compute_vote, self._handle_wake_end)
        feature_version = self._settings.scaling.feature_version
        self._files = LocalClips(config.recordings_directory, feature_version, host.store)
        self._history = ClipHistory(
            host, agent.journal, agent.reporter, config.recordings_directory, feature_version
        )
        self._history.can_power_off = agent.clock.can_power_off
        self._history.import_offset_s = agent.store.load_row(IMPORT_OFFSET_TABLE, int)
        self._scored: tuple[Release, ClipSet, Assessment] | None = None
        self._batch_scores: list[tuple[int, bool]] = []
        self._scan: Iterator[None] | None = None
        self._on_idle = on_idle
        self._is_scheduler_started = self._is_stopped = self._is_over_budget = False
        agent.reporter.has_recorder = True
        self._scheduler.can_vote = False  # until the first scan has ended

    def start(self) -> None:
        self._scan_periodically()
        self._host.clock.call_later(MAX_FIRST_SCAN_WAIT_S, self._start_scheduler)
        self._save_ledger_periodically(0.0)
        start_scrubbing(self._host, self._repair_row, SCRUB_INTERVAL_S)

    def stop(self) -> None:
        self._is_stopped = True
        self._scheduler.stop()
        self._host.flush()
        for gateway_socket in self._sockets.values():
            gateway_socket.close()

    def _start_scheduler(self) -> None:
        if not (self._is_scheduler_started or self._is_stopped):
            self._is_scheduler_started = True
            self._scheduler.start()

    def _send_datagram(self, gateway_index: int, data: bytes) -> None:
        self._start_marker.record_progress(self._agent)
        self._sockets[gateway_index].send_datagram(data)

    def _count_addresses(self, gateway_index: int) -> int:
        return len(self._sockets[gateway_index].addresses)

    def _save_addresses(self) -> None:
        if not self._is_stopped:
            gateways = self._config.gateways
            addresses = {gateway.address: self._sockets[gateway.index].addresses for gateway in gateways}
            self._agent.store.save_row(ADDRESS_TABLE, addresses)

    def _repair_row(self, table: str, key: int) -> None:
        if table == CLIP_TABLE:
            self._files.discard_cached_clip(key)
        elif table == LOCAL_LABEL_TABLE:
            self._files.save_labels()
        elif table == HISTORY_TABLE:
            self._history.repair_row(key)
        elif table == BATCH_TABLE:
            self._agent.journal.repair_entry(key)
        else:
            self._agent.store.repair_row(table)

    def _get_vote_labels(self) -> NDArray[np.int8]:
        values = self._history.get_label_values()
        return np.where(values == LabelValue.UNKNOWN, NO_LABEL, values == LabelValue.LEAK).astype(np.int8)

    def _compute_vote(self, version: Version) -> bytes | None:
        agent, clips, labels = self._agent, self._history.clips, self._get_vote_labels()
        if not self._votes.has_enough_clips(labels, agent.review.vote_kind):
            return None
        vote = self._votes.compute_vote(
            agent.sensor_index, version, agent.review, clips.analysis.features, labels
        )
        self._history.record_vote(vote.rows)
        self._host.record_event("vote_computed", round_number=version.number + 1, clip_count=len(vote.rows))
        return self._votes.encode_payload(agent.sensor_index, version, vote)

    def _handle_wake_end(self, result: WakeResult) -> None:
        fields = {"result": result.name.lower(), "sleep_s": round(self._scheduler.get_sleep_s(), 3)}
        log_event(
            "wake_ended",
            fields | {"is_abstaining": self._agent.is_abstaining, "counters": self._host.counters},
        )
        self._start_marker.record_progress(self._agent)
        self._is_over_budget = result is WakeResult.OVER_BUDGET
        self._start_scan()

    def _save_ledger_periodically(self, uptime_s: float) -> None:
        """After a reset, only the time up to the last save counts."""
        if self._is_stopped:
            return
        budget, interval_s = self._agent.budget, max(MIN_SAVE_INTERVAL_S, MAX_UNSAVED_UPTIME_SHARE * uptime_s)
        if budget.get_available_bytes() < budget.capacity_bytes:
            self._host.call_before_sync(budget.save_rows)
        interval_s = min(interval_s, MAX_SCAN_INTERVAL_S)
        self._host.clock.call_later(
            interval_s, partial(self._save_ledger_periodically, uptime_s + interval_s)
        )

    def _scan_periodically(self) -> None:
        self._scheduler.restart_timer()
        self._start_scan()
        interval_s = min(MAX_SCAN_INTERVAL_S, self._agent.timing.longest_period_s)
        self._host.clock.call_later(interval_s, self._scan_periodically)

    def _start_scan(self) -> None:
        if self._scan is None:
            self._scan = self._update_clips()
            self._host.clock.call_later(0, self._continue_scan)

    def _continue_scan(self) -> None:
        """Run the scan for one slice of time. Its cached clips are synced, so a reset loses little of it."""
        if self._is_stopped or self._scan is None:
            return
        end_s = time.monotonic() + SCAN_SLICE_S
        if any(time.monotonic() >= end_s for _ in self._scan):
            self._host.call_after_sync(self._continue_scan)
            return
        self._scan = None
        self._host.call_after_sync(self._report_idle_time)

    def _report_idle_time(self) -> None:
        """The ledger does not drain without power, so the device must first run for long enough."""
        sleep_s = min(self._scheduler.get_sleep_s(), self._agent.listener.get_power_off_s())
        needs_uptime = self._is_over_budget and self._agent.budget.may_lose_downtime
        if self._on_idle is None or self._scan is not None or not sleep_s or needs_uptime:
            return
        if uptime_s := self._agent.budget.get_required_uptime_s():
            self._host.clock.call_later(uptime_s, self._start_scan)
        else:
            self._on_idle(sleep_s)

    def _update_clips(self) -> Iterator[None]:
        agent, history = self._agent, self._history
        journal_id, scan_start = agent.journal.journal_id, agent.journal.get_stamp()
        yield from self._files.scan_directory()
        yield from history.apply_listing(self._files.listing)
        if agent.journal.journal_id == journal_id:
            agent.journal.record_scan(scan_start)
        if history.import_offset_s is not None:
            history.import_offset_s = None
            agent.store.save_row(IMPORT_OFFSET_TABLE, None)
        clips = history.clips
        labels = self._get_vote_labels()
        agent.is_abstaining = not self._votes.has_enough_clips(labels, PhaseKind.LABELLED)
        agent.review.has_clips = self._votes.has_enough_clips(labels, PhaseKind.REVIEW)
        self._scheduler.enable_votes()
        while (release := agent.models.get_scoring_model()) is not None and (
            self._scored is None or self._scored[0] != release or self._scored[1] is not clips
        ):
            model = Model(self._settings, release.publication, release.number, release.novelty)
            result = yield from score_clips(model, clips)
            self._start_marker.record_progress(agent)
            try:
                write_scores(
                    self._config.state_directory / SCORES_FILE_NAME,
                    result,
                    release.number,
                    history.listed_rows,
                )
            except InputError as error:
                raise StorageError(str(error)) from error
            self._scored = release, clips, result
            bins = compute_score_bins(result.scores, release.publication.threshold)
            self._batch_scores = list(zip(bins.tolist(), result.is_uncertain.tolist(), strict=True))
        urgent_gateways = agent.reporter.list_urgent_gateways()
        if release is None:
            history.update_journal(0, b"", [(NO_SCORE_BIN, False)] * len(clips.names))
        else:
            history.update_journal(release.number, compute_release_hash(release), self._batch_scores)
        if agent.reporter.list_urgent_gateways() != urgent_gateways:
            self._scheduler.report_alarm()
        self._start_scheduler()
