"""When a sensor samples one gateway's carrier (docs/reference/wake-signal.md).

It has no I/O and no stored state. Times are whole milliseconds of the sensor's monotonic clock, and every
intermediate value fits 64 bits, so that firmware can compute the same.
"""

from maskvote.protocol.broadcasts import TICKS_PER_SECOND
from maskvote.protocol.signals import SignalSettings

_BILLION = 10**9
READING_ERROR_MS = 100  # of a clock section, for the reply's delay
# Bounds on the relative rate of the two clocks: before a calibration, and on its change since.
MAX_DRIFT_PPB, CALIBRATED_DRIFT_PPB = 50_000, 8_000
MAX_RATE_PPB = 200_000  # A larger difference shows that the gateway's clock has stepped.
MIN_BASELINE_MS = 4 * 3600_000
SAMPLE_GAPS_PER_SIGNAL, POSITION_GAPS = 12, 9  # Samples are one gap apart, and their groups 9.
MAX_POSITION_COUNT = 6
MAX_FAILURE_COUNT = 4  # per check
# A failed check raises the back-off level by 2, and silence lowers it by 1. Above 2, a check has one attempt,
# and each 2 more double the gap after a failed one. A forged signal thus costs at most a few attempts a day.
BACKOFF_STEP, MAX_BACKOFF_LEVEL = 2, 8
DUE_OCCASION_COUNT = 16  # A sensor checks at this many occasions from a release's expected time on.


def convert_ticks(ticks: int) -> int:
    return ticks * 1000 // TICKS_PER_SECOND


class SignalTrack:
    """`occasion` is that of the next check. `news_id` names the news that the sensor has received whole.

    `failure_count` occasions have failed since the last regular check began, at `check`.
    """

    __slots__ = (
        "_anchor_clock_ms",
        "_anchor_ms",
        "_clock_ms",
        "_drift_ppb",
        "_is_calibrated",
        "_rate_ppb",
        "_reading_ms",
        "backoff_level",
        "check",
        "due_occasion",
        "failure_count",
        "news_id",
        "occasion",
        "settings",
    )

    def __init__(self, settings: SignalSettings, now_ms: int, clock_ms: int) -> None:
        """The gateway's signal clock showed `clock_ms` at `now_ms`."""
        self.settings, self.news_id = settings, b""
        self._restart(now_ms, clock_ms)

    def _restart(self, now_ms: int, clock_ms: int) -> None:
        self._reading_ms = self._anchor_ms = now_ms
        self._clock_ms = self._anchor_clock_ms = clock_ms
        self._rate_ppb, self._drift_ppb, self._is_calibrated = 0, MAX_DRIFT_PPB, False
        self.occasion = self.check = self.settings.find_check(self._find_occasion(now_ms))
        self.failure_count, self.backoff_level, self.due_occasion = 0, 0, -DUE_OCCASION_COUNT

    def record_clock(self, now_ms: int, clock_ms: int) -> None:
        age_ms = now_ms - self._reading_ms
        error_ms = clock_ms - self._clock_ms - age_ms
        if abs(error_ms) > 10 * READING_ERROR_MS + age_ms * MAX_RATE_PPB // _BILLION:
            return self._restart(now_ms, clock_ms)
        self._reading_ms, self._clock_ms = now_ms, clock_ms
        if (baseline_ms := now_ms - self._anchor_ms) >= MIN_BASELINE_MS:
            rate_ppb = (clock_ms - self._anchor_clock_ms - baseline_ms) * _BILLION // baseline_ms
            rate_ppb = max(-MAX_RATE_PPB, min(rate_ppb, MAX_RATE_PPB))
            # A rate that has changed, as with the temperature, may do so again.
            change_ppb = abs(rate_ppb - self._rate_ppb) if self._is_calibrated else 0
            drift_ppb = max(CALIBRATED_DRIFT_PPB, change_ppb) + READING_ERROR_MS * _BILLION // baseline_ms
            self._rate_ppb, self._drift_ppb = rate_ppb, min(drift_ppb, MAX_DRIFT_PPB)
            self._anchor_ms, self._anchor_clock_ms, self._is_calibrated = now_ms, clock_ms, True

    def get_occasion_ms(self) -> int:
        """Return when the sensor expects the middle of the next check's signal."""
        elapsed_ms = self.occasion * self.settings.interval_s * 1000 - self._clock_ms
        return self._reading_ms + elapsed_ms - elapsed_ms * self._rate_ppb // _BILLION

    def list_sample_times_ms(self, sample_count: int) -> list[int]:
        """The signal contains `sample_count` of them, 1 to 3, if the clocks differ by their bound at most."""
        occasion_ms = self.get_occasion_ms()
        age_ms = max(0, occasion_ms - self._reading_ms)
        uncertainty_ms = READING_ERROR_MS + age_ms * self._drift_ppb // _BILLION
        gap_ms = convert_ticks(self.settings.signal_ticks) // SAMPLE_GAPS_PER_SIGNAL
        position_count = min(-(-2 * uncertainty_ms // (POSITION_GAPS * gap_ms)), MAX_POSITION_COUNT)
        first_ms = occasion_ms - (POSITION_GAPS * (position_count - 1) + sample_count - 1) * gap_ms // 2
        return [
            first_ms + (POSITION_GAPS * position + sample) * gap_ms
            for position in range(position_count)
            for sample in range(sample_count)
        ]

    def skip_occasion(self, now_ms: int) -> None:
        """Move a check that the sensor has missed to the first occasion after `now_ms`."""
        self._set_occasion(max(self.occasion + 1, self._find_occasion(now_ms)))

    def record_silence(self) -> None:
        """Call this also if the gateway has no other news than `news_id`."""
        occasion, self.backoff_level = self.occasion + 1, max(0, self.backoff_level - 1)
        due = max(occasion, self.due_occasion)
        check = self.settings.find_check(occasion)
        self._set_occasion(min(check, due) if due < self.due_occasion + DUE_OCCASION_COUNT else check)

    def record_news(self, news_id: bytes, due_occasions: int | None) -> None:
        self.news_id, self.backoff_level = news_id, 0
        self.due_occasion = -DUE_OCCASION_COUNT if due_occasions is None else self.occasion + due_occasions
        self.record_silence()

    def record_failure(self) -> None:
        """The carrier was on, but the sensor has not received the news."""
        self.failure_count += 1
        if self.failure_count < MAX_FAILURE_COUNT and self.backoff_level <= BACKOFF_STEP:
            return self._set_occasion(self.occasion + 1)
        self.backoff_level = min(self.backoff_level + BACKOFF_STEP, MAX_BACKOFF_LEVEL)
        skipped_count = (1 << self.backoff_level // BACKOFF_STEP - 1) - 1
        self._set_occasion(
            self.settings.find_check(self.occasion + 1) + skipped_count * self.settings.check_length
        )

    def _find_occasion(self, now_ms: int) -> int:
        age_ms = now_ms - self._reading_ms
        clock_ms = self._clock_ms + age_ms + age_ms * self._rate_ppb // _BILLION
        return clock_ms // (self.settings.interval_s * 1000) + 1

    def _set_occasion(self, occasion: int) -> None:
        check = self.settings.find_check(occasion + 1) - self.settings.check_length
        if check != self.check:
            self.check, self.failure_count = check, 0
        self.occasion = occasion
