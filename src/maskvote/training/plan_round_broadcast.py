"""When a gateway broadcasts a round's version, and how that divides the round (broadcast.md)."""

import math

from maskvote.training.plan_radio import VOTE_OCCUPANCY, RadioSettings

# In round periods: voters fetch in the first interval, and the fragments follow. The last is the slots' end.
FETCH_WINDOW_START, FETCH_WINDOW_LENGTH, BROADCAST_START, SLOTS_END = 0.1, 0.12, 0.27, 0.75
MIN_SLOTS_LENGTH = 0.2
COMPUTATION_S = 12.0  # from the last fragment to the first slot; the C sensor needs up to 9 s
SLOT_FACTOR = 5  # A slot has room for timeouts, and the repair of lost blocks (journal/broadcast-rounds.md).
REDUNDANCY, SPARE_FRAGMENT_COUNT = 1.25, 2
# The most that the fragments may take of the gateway's airtime, and of a sensor's hourly budget.
MAX_DUTY_SHARE, MAX_BUDGET_SHARE = 0.75, 0.3
# What a voter's replies add without its download: the announcement, and the receipts of its vote's bursts.
ANNOUNCEMENT_BYTES, RECEIPT_SHARE = 70, 0.08
# An outage spans consecutive rounds below this period, so an invitation lasts one round longer.
MIN_INDEPENDENT_PERIOD_S = 150
# Below this size with headers, the short replies take much of the airtime. A plan could then count on
# broadcasts that no gateway finds necessary.
MIN_DOWNLOAD_BYTES = 1200
MAX_DOWNLOAD_DUTY_SHARE = 0.7  # of the gateway's airtime, above which it broadcasts


def count_round_fragments(source_count: int) -> int:
    return math.ceil(REDUNDANCY * source_count) + SPARE_FRAGMENT_COUNT


def estimate_broadcast_s(radio: RadioSettings, download_s: float) -> float:
    """`download_s` is the airtime of a download of the same sections."""
    frame_s = min(download_s, 8 * (radio.max_datagram_bytes + 48) / radio.bits_per_second)
    return REDUNDANCY * download_s + SPARE_FRAGMENT_COUNT * frame_s


def has_broadcast_room(radio: RadioSettings, download_s: float, period_s: float) -> bool:
    """Whether broadcast rounds are on, and one fits the round, the duty cycle and the sensors' budget."""
    broadcast_s = estimate_broadcast_s(radio, download_s)
    return (
        radio.has_broadcast_rounds is True
        and bool(radio.broadcast_address)
        and download_s * radio.bits_per_second >= 8 * MIN_DOWNLOAD_BYTES
        and broadcast_s + COMPUTATION_S <= (SLOTS_END - BROADCAST_START - MIN_SLOTS_LENGTH) * period_s
        and broadcast_s * radio.broadcast_copy_count <= MAX_DUTY_SHARE * radio.sustained_duty_cycle * period_s
        and broadcast_s <= MAX_BUDGET_SHARE * radio.seconds_per_hour
    )


def is_round_broadcast_needed(
    radio: RadioSettings, download_s: float, upload_s: float, vote_count: float, period_s: float
) -> bool:
    """Whether a gateway has no room for the downloads of `vote_count` votes per round.

    Others keep the downloads, with which a sensor needs one short wake for a vote, not three.
    """
    is_overloaded = (
        vote_count * download_s > MAX_DOWNLOAD_DUTY_SHARE * radio.sustained_duty_cycle * period_s
        or vote_count * (download_s + upload_s) > VOTE_OCCUPANCY * radio.channel_count * period_s
    )
    return is_overloaded and has_broadcast_room(radio, download_s, period_s)
