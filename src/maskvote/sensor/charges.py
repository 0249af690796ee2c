"""The charges of an airtime ledger, and how readings of a gateway's clock age them."""

import math
from collections import Counter

import msgspec

from maskvote.protocol.sensor_messages import ClockReading

BUCKET_LENGTH_S = 60
MIN_AGING_BUCKET_COUNT = 4  # Each step loses up to one bucket to rounding.


class ClockSample(msgspec.Struct, frozen=True, array_like=True):
    """A gateway took `reading` after the ledger's `time_s`, and all of `charges` were made before it came.

    It came at `persistent_time_s` on the PersistentClock, which maskvote 0.2.0 did not have.
    """

    reading: ClockReading
    time_s: float
    charges: dict[int, int]
    persistent_time_s: float = -math.inf


class ChargeSet(msgspec.Struct, array_like=True):
    """`sizes_bytes` maps an expiry bucket to bytes.

    `older_sample` is of another clock than `sample`, so that one wake at the other gateway loses no time.
    """

    sizes_bytes: dict[int, int]
    sample: ClockSample | None = None
    older_sample: ClockSample | None = None

    def add_bytes(self, bucket: int, size_bytes: int) -> None:
        """A negative `size_bytes` releases a reservation, unless that has expired or been aged."""
        if (total_bytes := self.sizes_bytes.get(bucket, 0) + size_bytes) > 0:
            self.sizes_bytes[bucket] = total_bytes
        else:
            self.sizes_bytes.pop(bucket, None)

    def sum_bytes(self, time_s: float) -> int:
        """Discard the charges that have expired at the ledger's `time_s`, and return the sum of the rest."""
        current_bucket = time_s // BUCKET_LENGTH_S
        for bucket in [bucket for bucket in self.sizes_bytes if bucket < current_bucket]:
            del self.sizes_bytes[bucket]
        return sum(self.sizes_bytes.values())

    def find_sample(self, reading: ClockReading) -> ClockSample | None:
        samples = filter(None, (self.sample, self.older_sample))
        return next((item for item in samples if item.reading.clock_id == reading.clock_id), None)

    def is_ahead(self, reading: ClockReading, persistent_time_s: float, boot_s: float) -> bool:
        """Return whether that clock has gained on the PersistentClock since a reading before `boot_s`."""
        if (sample := self.find_sample(reading)) is None or sample.time_s >= boot_s:
            return False
        own_elapsed_s = persistent_time_s - sample.persistent_time_s
        return reading.time_s - sample.reading.time_s > own_elapsed_s + BUCKET_LENGTH_S

    def apply_reading(
        self,
        reading: ClockReading,
        time_s: float,
        max_age_s: float,
        persistent_time_s: float,
        trusted_until_s: float = -math.inf,
    ) -> None:
        """Age the charges before that clock's previous reading by the time that the ledger has missed since.

        The PersistentClock limits that time, unless that reading precedes the ledger's `trusted_until_s`.
        """
        previous = self.find_sample(reading)
        older_sample = self.older_sample if previous is self.sample else self.sample
        max_time_s = math.inf if previous and previous.time_s < trusted_until_s else persistent_time_s
        if previous is not None and previous.persistent_time_s <= max_time_s:
            elapsed_s = reading.time_s - previous.reading.time_s - 1  # Both are rounded down to seconds.
            missed_s = min(elapsed_s, max_time_s - previous.persistent_time_s) - (time_s - previous.time_s)
            bucket_count = int(missed_s // BUCKET_LENGTH_S)
            if aged := Counter(previous.charges) & Counter(self.sizes_bytes):
                if bucket_count < MIN_AGING_BUCKET_COUNT:
                    return
                for bucket, size_bytes in aged.items():
                    self.add_bytes(bucket, -size_bytes)
                    self.add_bytes(bucket - bucket_count, size_bytes)
                older_sample = None  # It would age the same charges for the same time again.
        self.sample = ClockSample(reading, time_s - max_age_s, dict(self.sizes_bytes), persistent_time_s)
        self.older_sample = older_sample
