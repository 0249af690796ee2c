"""Ends the label ranges that a release before 0.4.0 has stored with a placeholder end."""

from functools import partial

import numpy as np

from maskvote.cloud.commands.label_import import (
    ResolvedImport,
    build_import_parts,
    get_day_end_s,
    resolve_rows,
)
from maskvote.cloud.field.calibration import NoChangeError
from maskvote.cloud.field.tables import LABELS
from maskvote.cloud.reports.cluster_clock import ClusterClock
from maskvote.cloud.rounds.proposer import Proposer
from maskvote.cloud.state.cluster_state import Change, ClusterState
from maskvote.cloud.state.report_keys import get_report_key_table
from maskvote.protocol.field_messages import MAX_PLANNED_RANGE_S, MAX_TIME_S, LabelValue
from maskvote.runtime.host import Host

CHECK_INTERVAL_S = 3.0

_Hashes = tuple[bytes, ...]


class OpenLabelMigration:
    """The leader withdraws what follows today, as an import would have."""

    def __init__(self, host: Host, state: ClusterState, proposer: Proposer, clock: ClusterClock) -> None:
        self._host, self._state, self._proposer, self._clock = host, state, proposer, clock
        self._checked_hashes: _Hashes = ()

    def run_check(self) -> None:
        self._host.background.call_later(CHECK_INTERVAL_S, self.run_check)
        state = self._state
        if not (state.log.is_leader and self._clock.is_confirmed and get_report_key_table(state).is_upgraded):
            return
        if (hashes := self._get_label_hashes()) == self._checked_hashes:
            return
        self._checked_hashes, held = hashes, LABELS.read_rows(state)
        now_s = self._clock.get_time_s()
        starts_s = np.maximum(held["start_s"].astype(np.int64), get_day_end_s(state, now_s))
        rows = held[(held["end_s"] > starts_s + MAX_PLANNED_RANGE_S) & (held["value"] != LabelValue.UNKNOWN)]
        if len(rows):  # If the clocks are behind, the import's own time prevents the loss of past labels.
            record = state.get_record(int(rows["entry"].max()))
            rows["start_s"] = get_day_end_s(state, max(now_s, record.time_s if record else 0))
            rows["end_s"], rows["value"] = MAX_TIME_S, LabelValue.UNKNOWN
            on_result = partial(self._propose_withdrawals, hashes)
            self._host.worker.submit_job(
                resolve_rows, (rows, held, state.sensor_names), on_result, self._handle_outcome
            )

    def _get_label_hashes(self) -> _Hashes:
        return self._state.get_part_hashes(LABELS.list_parts(self._state))

    def _propose_withdrawals(self, hashes: _Hashes, resolved: ResolvedImport) -> None:
        def build_change(state: ClusterState) -> Change:
            if self._get_label_hashes() != hashes:
                raise NoChangeError
            return Change(build_import_parts(state, resolved))

        if len(resolved.changes):
            self._proposer.submit_change(build_change, self._handle_outcome)

    def _handle_outcome(self, _: int | Exception) -> None:
        self._checked_hashes = ()
