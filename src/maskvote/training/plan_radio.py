"""The airtime of each kind of exchange, and what a gateway's shared channels can carry (cohorts.md)."""

import math
from typing import NamedTuple

import msgspec

# Bytes with all headers, in both directions (docs/reference/protocol.md).
SESSION_BYTES, POLL_BYTES, VOTE_OVERHEAD_BYTES, CERTIFICATE_BYTES, BLOCK_OVERHEAD_BYTES = (
    145,
    145,
    140,
    140,
    75,
)
# The gateway's part of a session's, a poll's and a vote's bytes, and what a broadcast's announcement adds
# before the checks of its fragments.
CHALLENGE_BYTES, POLL_REPLY_BYTES, VOTE_REPLY_BYTES, ANNOUNCEMENT_BYTES = 64, 72, 65, 17
FRAGMENT_CHECK_BYTES = 2
# Generous sizes of the deltas from version 0, per voted weight and per mask bit (journal/radio-plan.md).
VERSION_BITS_PER_WEIGHT, RELEASE_BITS_PER_MASK_BIT = 2.75, 0.8
# The mean size of a binary release. The channels are still planned for the generous size, which a rollback to
# a release of maskvote 0.4.0 has (journal/release-size.md).
EXPECTED_RELEASE_BITS_PER_WEIGHT = 0.4

# Shares of a channel's time. Votes arrive in random numbers and releases in even slots, hence the different
# margins to the maximum.
MAX_OCCUPANCY, VOTE_OCCUPANCY, ROLLOUT_OCCUPANCY = 0.5, 0.16, 0.36
# A review round's allowance applies to its peak, when every voter downloads the teacher.
REVIEW_OCCUPANCY = 0.32
# Above this share of a period, a gateway defers releases. It does not see all datagrams that collide.
ADMISSION_OCCUPANCY = 0.4

# First contacts are not scheduled by the gateway, and unslotted random access collapses above 18%.
FIRST_CONTACT_OCCUPANCY = 0.15
# The same together with the polls of the sensors that are already on, which have slots. Those polls leave
# the first contacts at least the last share (journal/bugs/first-contacts-ignore-polls.md).
STARTUP_OCCUPANCY, MIN_FIRST_CONTACT_OCCUPANCY = 0.198, 0.05

DEFAULT_DUTY_CYCLE, MIN_DUTY_CYCLE, DUTY_CYCLE_WINDOW_S = 0.1, 0.001, 3600.0
# A gateway can save its airtime for this long. The margin covers clock drift and the radio's queue.
CREDIT_LIFETIME_S, DUTY_CYCLE_MARGIN_S = 360.0, 40.0
PLANNED_DUTY_SHARE = 0.85  # of the sustained duty cycle; the rest is for retries, reports and broadcasts

MAX_POLL_INTERVAL_S = 11 * 3600.0  # Sensors accept a sleep of at most 12 h.
DEFAULT_CHECK_INTERVAL_S = 7200
MIN_BROADCAST_SENSOR_COUNT = 128  # A gateway that serves fewer sensors sends releases by unicast.
BROADCAST_REPAIR_SHARE = 0.002  # of the sensors, which download a broadcast release by unicast


class RadioSettings(msgspec.Struct, frozen=True):
    """A gateway's sensors share `channel_count` channels, and each sensor has `seconds_per_hour` of
    airtime. The defaults are those of a cluster whose log predates the field.

    `gateway_duty_cycle` is the share of any hour in which a gateway may transmit, summed over its channels; 1
    means no limit. Without a `broadcast_address`, releases go by unicast. A `poll_interval_s` of None is
    fitted to the fleet. With `has_common_channel`, all sensors receive broadcasts on one channel; otherwise
    each is repeated on every channel. With `has_broadcast_rounds`, the plan counts on the voters of a busy
    gateway to take each version from one broadcast.
    """

    bits_per_second: float = 20000.0
    seconds_per_hour: float = 30.0
    channel_count: int = 1
    max_datagram_bytes: int = 1024
    gateway_duty_cycle: float = 1.0
    broadcast_address: str = ""
    poll_interval_s: float | None = None
    # These defaults are not stored, so that assignments keep the bytes which gateways of 0.5.0 patch.
    configured_check_interval_s: int | msgspec.UnsetType = msgspec.UNSET
    has_common_channel: bool | msgspec.UnsetType = msgspec.UNSET
    has_broadcast_rounds: bool | msgspec.UnsetType = msgspec.UNSET

    @property
    def check_interval_s(self) -> int:
        """The time between a sensor's checks for the wake-up signal; 0 turns the signal off."""
        interval_s = self.configured_check_interval_s
        return DEFAULT_CHECK_INTERVAL_S if interval_s is msgspec.UNSET else interval_s

    @property
    def broadcast_copy_count(self) -> int:
        """How often a gateway transmits each broadcast frame."""
        return 1 if self.has_common_channel is True else self.channel_count

    @property
    def sustained_duty_cycle(self) -> float:
        """The airtime that a gateway earns per second. An hour can also spend what was saved before it."""
        if self.gateway_duty_cycle >= 1:
            return math.inf
        span_s = DUTY_CYCLE_WINDOW_S + CREDIT_LIFETIME_S + DUTY_CYCLE_MARGIN_S
        return self.gateway_duty_cycle * DUTY_CYCLE_WINDOW_S / span_s

    def compute_spacing_s(self, airtime_s: float, downlink_s: float, occupancy: float) -> float:
        """Return the time between exchanges that keeps both the channels' `occupancy` and the duty cycle."""
        return max(
            airtime_s / self.channel_count / occupancy,
            downlink_s / PLANNED_DUTY_SHARE / self.sustained_duty_cycle,
        )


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

    @property
    def version_s(self) -> float:
        """The part of `vote_s` that is the version's download. A version has a teacher's size."""
        return self.teacher_s

    @property
    def upload_s(self) -> float:
        return self.vote_s - self.poll_s - self.version_s

    def sum_wakes(self) -> float:
        return self.first_contact_s + self.poll_s + self.vote_s + self.release_s


class Spacings(NamedTuple):
    """The seconds of a rollout that a gateway needs per sensor, for each kind of exchange.

    `broadcast_s` is a poll that announces a window, with its share of the repairs.
    """

    session_s: float
    poll_s: float
    download_s: float
    broadcast_s: float


def estimate_transfer_s(bits_per_second: float, max_datagram_bytes: int, size_bytes: float) -> float:
    """Return the airtime that a body of `size_bytes` adds to an exchange."""
    extra_block_count = math.floor(size_bytes / (max_datagram_bytes + 48 - BLOCK_OVERHEAD_BYTES))
    return 8 * (size_bytes + extra_block_count * BLOCK_OVERHEAD_BYTES) / bits_per_second


def estimate_downlink_airtimes(radio: RadioSettings, airtimes: Airtimes) -> Airtimes:
    """Return the part of `airtimes` in which the gateway transmits."""
    challenge_s, poll_s, receipt_s = (
        8 * size_bytes / radio.bits_per_second
        for size_bytes in (CHALLENGE_BYTES, POLL_REPLY_BYTES, VOTE_REPLY_BYTES)
    )
    return airtimes._replace(
        first_contact_s=challenge_s + poll_s,
        poll_s=poll_s,
        vote_s=poll_s + airtimes.teacher_s + receipt_s,  # A version has a teacher's size.
        release_s=poll_s + airtimes.release_s - airtimes.poll_s,
    )


def compute_spacings(radio: RadioSettings, airtimes: Airtimes) -> Spacings:
    downlink = estimate_downlink_airtimes(radio, airtimes)
    release_bytes = (airtimes.release_s - airtimes.poll_s) * radio.bits_per_second / 8
    fragment_count = math.ceil(release_bytes / (radio.max_datagram_bytes + 48))
    announcement_s = 8 * (ANNOUNCEMENT_BYTES + FRAGMENT_CHECK_BYTES * fragment_count) / radio.bits_per_second

    def list_durations_s(times: Airtimes) -> tuple[float, ...]:
        broadcast_s = times.poll_s + announcement_s + BROADCAST_REPAIR_SHARE * times.release_s
        return times.first_contact_s - times.poll_s, times.poll_s, times.release_s, broadcast_s

    pairs_s = zip(list_durations_s(airtimes), list_durations_s(downlink), strict=True)
    return Spacings(*(radio.compute_spacing_s(*pair_s, ROLLOUT_OCCUPANCY) for pair_s in pairs_s))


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


def estimate_binary_release_s(radio: RadioSettings, weight_count: int) -> float:
    """Return the mean airtime of a wake that downloads a binary release."""
    size_bytes = CERTIFICATE_BYTES + EXPECTED_RELEASE_BITS_PER_WEIGHT * weight_count / 8
    body_s = estimate_transfer_s(radio.bits_per_second, radio.max_datagram_bytes, size_bytes)
    return 8 * POLL_BYTES / radio.bits_per_second + body_s
