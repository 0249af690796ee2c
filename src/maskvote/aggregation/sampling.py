"""The first pass: each gateway sends a secret random sample of its votes, and the cloud merges them."""

import hashlib
import math

import numpy as np
from numpy.typing import NDArray

from maskvote.aggregation.round_messages import DistrictSummary, DistrictVotes, RoundPlan
from maskvote.model.settings import TrainingSettings

SAMPLE_SIZE = 1024
# Gateways send this many times the expected need, because the round's participation_rate is not known in
# advance.
SAMPLE_SURPLUS = 1.5
_QUOTA_ROTATION = 7919

Indexes = NDArray[np.int64]


def compute_sample_share(expected_voter_count: int) -> float:
    """Return the share of its votes that each gateway sends."""
    return min(1.0, SAMPLE_SURPLUS * SAMPLE_SIZE / max(1, expected_voter_count))


def compute_sample_rate(plan: RoundPlan, voters: dict[int, Indexes]) -> float:
    """Return the share of an honest district's votes that merge_samples keeps."""
    return min(plan.sample_share, SAMPLE_SIZE / max(1, sum(map(len, voters.values()))))


def summarize_district(
    settings: TrainingSettings, plan: RoundPlan, history: bytes, votes: DistrictVotes
) -> DistrictSummary:
    """Draw the district's sample. No sensor can predict it, because no sensor knows plan.sample_key."""
    voter_count = len(votes.sensor_indexes)
    digest = hashlib.sha256(plan.sample_key + votes.district.to_bytes(4, "little")).digest()
    rng = np.random.default_rng(np.frombuffer(digest, "<u4"))
    ranks = rng.permutation(voter_count)[: min(SAMPLE_SIZE, math.ceil(voter_count * plan.sample_share))]
    return DistrictSummary(ranks.astype("<u4").tobytes(), votes.payloads[ranks].tobytes())


def merge_samples(
    settings: TrainingSettings,
    plan: RoundPlan,
    summaries: dict[int, DistrictSummary],
    voters: dict[int, Indexes],
) -> tuple[Indexes, NDArray[np.uint8]]:
    """Return at most SAMPLE_SIZE (sensor indexes, payloads), ascending.

    A district's quota is proportional to its voter count. Its rounding changes with the round, so that a
    district whose quota is below 1 is sampled in some rounds.
    """
    districts = sorted(summaries)
    bounds = np.cumsum([len(voters[district]) for district in districts], dtype=np.int64)
    total = int(bounds.max(initial=1))
    offset = plan.round_number * _QUOTA_ROTATION % total
    quotas = np.diff((bounds * min(total, SAMPLE_SIZE) + offset) // total, prepend=0).tolist()
    indexes, payloads = [np.empty(0, np.int64)], []
    for district, quota in zip(districts, quotas, strict=True):
        if quota:
            indexes.append(voters[district][np.frombuffer(summaries[district].ranks[: 4 * quota], "<u4")])
            payloads.append(summaries[district].payloads[: quota * settings.vote_size_bytes])
    sensor_indexes = np.concatenate(indexes)
    order = np.argsort(sensor_indexes)
    rows = np.frombuffer(b"".join(payloads), np.uint8).reshape(-1, settings.vote_size_bytes)
    return sensor_indexes[order], rows[order]
