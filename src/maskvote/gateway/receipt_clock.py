"""Dates the gateway's reports by the cloud's time, also those that precede its first token."""

import msgspec

from maskvote.protocol.report_backhaul import limit_time_s
from maskvote.runtime.host import Host


class Correction(msgspec.Struct, frozen=True, array_like=True):
    """The gateway's own clock has dated the reports from `start` to before `stop`.

    It was `step_s` behind the token of `token_s`. That is None for an earlier boot, which got no token.
    """

    start: int
    stop: int
    token_s: int
    step_s: int | None


class ClockState(msgspec.Struct, array_like=True):
    """No token has followed the reports from `undated_sequence` on."""

    undated_sequence: int | None = None
    corrections: list[Correction] = []


class ReceiptClock:
    """Invariant: no time that it returns precedes the receipt, unless a token was wrong."""

    def __init__(self, host: Host, state: ClockState, boot_sequence: int) -> None:
        self._host, self.state, self._boot_sequence = host, state, boot_sequence
        if state.undated_sequence is None:
            state.undated_sequence = boot_sequence
        self._boot_offset_s = host.schedule_clock.get_time_s() - host.duration_clock.get_time_s()
        self._token_offsets_s: tuple[float, float] | None = None  # from the duration and the wall clock

    def get_time_s(self) -> int:
        """Return 0 before the first token. A suspension stops one clock; a step can set the other back."""
        if self._token_offsets_s is None:
            return 0
        duration_offset_s, wall_offset_s = self._token_offsets_s
        duration_s, wall_s = self._host.duration_clock.get_time_s(), self._host.schedule_clock.get_time_s()
        return limit_time_s(max(duration_s + duration_offset_s, wall_s + wall_offset_s))

    def set_time(self, token_s: int, first_sequence: int, end_sequence: int) -> bool:
        """Return whether `state` has changed. The sequence numbers are the queue's limits."""
        duration_s, state = self._host.duration_clock.get_time_s(), self.state
        self._token_offsets_s = token_s - duration_s, token_s - self._host.schedule_clock.get_time_s()
        if state.undated_sequence is None:
            return False
        step_s = round(token_s - duration_s - self._boot_offset_s)
        added = [
            Correction(state.undated_sequence, self._boot_sequence, token_s, None),
            Correction(self._boot_sequence, end_sequence, token_s, step_s),
        ]
        corrections = state.corrections + added
        state.corrections = [item for item in corrections if max(item.start, first_sequence) < item.stop]
        state.undated_sequence = None
        return True

    def find_correction(self, sequence: int) -> Correction | None:
        return next((item for item in self.state.corrections if item.start <= sequence < item.stop), None)
