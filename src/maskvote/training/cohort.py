"""The public random cohort: which sensors a round invites.

A draw is numbered round + attempt. Draws are known in advance, so an uninvited sensor sleeps until its next
one, and the sensors that wake during a delay are the ones that the next attempt invites.
"""

import hashlib
import struct

# A district needs a vote to count toward the 60% rule. At a 40% miss rate, 4 expected invitations give one
# in 91% of rounds.
MIN_DISTRICT_COHORT = 4
MAX_SKIPPED_DRAWS = 144


def get_cohort_share(cohort_size: int | None, fleet_size: int, district_size: int) -> float:
    """Return the probability that a draw invites one sensor of a district."""
    if cohort_size is None or district_size == 0:
        return 1.0
    return min(1.0, max(cohort_size / fleet_size, MIN_DISTRICT_COHORT / district_size))


def is_invited(seed: int, share: float, draw: int, sensor_index: int) -> bool:
    if share >= 1:
        return True
    digest = hashlib.sha256(struct.pack(">QQI", seed, draw, sensor_index)).digest()
    return int.from_bytes(digest[:4]) < share * 2**32


def is_invited_to_attempt(
    seed: int, share: float, round_number: int, attempt: int, sensor_index: int
) -> bool:
    """The previous attempt's cohort stays invited, since its votes may still be on the way."""
    draw = round_number + attempt
    return is_invited(seed, share, draw, sensor_index) or (
        attempt > 0 and is_invited(seed, share, draw - 1, sensor_index)
    )


def count_skipped_draws(seed: int, share: float, draw: int, sensor_index: int) -> int:
    """Return how many draws from `draw` on do not invite the sensor, at most MAX_SKIPPED_DRAWS."""
    counts = range(MAX_SKIPPED_DRAWS)
    invited_counts = (count for count in counts if is_invited(seed, share, draw + count, sensor_index))
    return next(invited_counts, MAX_SKIPPED_DRAWS)
