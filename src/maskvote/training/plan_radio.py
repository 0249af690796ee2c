"""The airtime of each kind of exchange, and what a gateway's shared channels can carry (docs/cohorts.md)."""

import math
from typing import NamedTuple

import msgspec

# Bytes with all headers, in both directions (docs/protocol.md).
SESSION_BYTES, POLL_BYTES, VOTE_OVERHEAD_BYTES, CERTIFICATE_BYTES, BLOCK_OVERHEAD_BYTES = (
    145,
    145,
    140,
    140,
    75,
)
# Generous sizes of the deltas from version 0, per voted weight and per mask bit (journal/radio-plan.md).
VERSION_BITS_PER_WEIGHT, RELEASE_BITS_PER_MASK_BIT = 2.2, 0.8

# Shares of a channel's time. Votes arrive in random numbers and releases in even slots, hence the different
# margins to the maximum.
MAX_OCCUPANCY, VOTE_OCCUPANCY, ROLLOUT_OCCUPANCY = 0.5, 0.16, 0.36
# A review round's allowance applies to its peak, when every voter downloads the teacher.
REVIEW_OCCUPANCY = 0.32
# Above this share of a period, a gateway defers releases. It does not see all datagrams that collide.
ADMISSION_OCCUPANCY = 0.4

MIN_BROADCAST_SENSOR_COUNT = 128  # A gateway with fewer sensors of its own sends releases by unicast.


class RadioSettings(msgspec.Struct, frozen=True):
    """A gateway's sensors share `channel_count` channels, and each sensor has `seconds_per_hour` of
    airtime. The defaults are those of a cluster whose log predates the field.

    `gateway_duty_cycle` is the share of any hour in which a gateway may transmit, summed over its channels; 1
    means no limit. Without a `broadcast_address`, releases go by unicast.
    """

    bits_per_second: float = 20000.0
    seconds_per_hour: float = 30.0
    channel_count: int = 1
    max_datagram_bytes: int = 1024
    gateway_duty_cycle: float = 1.0
    broadcast_address: str = ""


class Airtimes(NamedTuple):
    """Seconds per wake, without retries. A vote's wake includes the download of its version.

    The teacher and the shared clips each add their time to a sensor's first vote in a review round.
    """

    first_contact_s: float
    poll_s: float
    vote_s: float
    release_s: float
    teacher_s: float
    shared_clips_s: float

    def sum_wakes(self) -> float:
        return self.first_contact_s + self.poll_s + self.vote_s + self.release_s


def estimate_transfer_s(bits_per_second: float, max_datagram_bytes: int, size_bytes: float) -> float:
    """Return the airtime that a body of `size_bytes` adds to an exchange."""
    extra_block_count = math.floor(size_bytes / (max_datagram_bytes + 48 - BLOCK_OVERHEAD_BYTES))
    return 8 * (size_bytes + extra_block_count * BLOCK_OVERHEAD_BYTES) / bits_per_second


def estimate_airtimes(
    radio: RadioSettings, vote_bit_count: int, mask_bit_count: int, shared_clips_size_bytes: int = 0
) -> Airtimes:
    def estimate_exchange_s(overhead_bytes: float, body_bytes: float = 0) -> float:
        body_s = estimate_transfer_s(radio.bits_per_second, radio.max_datagram_bytes, body_bytes)
        return 8 * overhead_bytes / radio.bits_per_second + body_s

    version_bytes = CERTIFICATE_BYTES + VERSION_BITS_PER_WEIGHT * vote_bit_count / 8
    release_bytes = CERTIFICATE_BYTES + RELEASE_BITS_PER_MASK_BIT * mask_bit_count / 8
    upload_s = estimate_exchange_s(VOTE_OVERHEAD_BYTES, vote_bit_count / 8)
    return Airtimes(
        estimate_exchange_s(SESSION_BYTES + POLL_BYTES),
        estimate_exchange_s(POLL_BYTES),
        estimate_exchange_s(POLL_BYTES, version_bytes) + upload_s,
        estimate_exchange_s(POLL_BYTES, release_bytes),
        estimate_exchange_s(0, version_bytes),
        estimate_exchange_s(0, CERTIFICATE_BYTES / 2 + shared_clips_size_bytes)
        * bool(shared_clips_size_bytes),
    )
