"""Committed history of one tier: 12 bytes per sensor, or per district."""

import numpy as np
from numpy.typing import NDArray

PROBE_COUNT = 8
# The first two probes do not depend on the round's votes. The others are fitted on them.
REPUTATION_PROBE, DRIFT_PROBE, FIXED_PROBE_COUNT = 0, 1, 2
SCORE_UNIT = 0.1  # standard deviations per int8 step
SCORE_LIMIT = 127 * SCORE_UNIT
SCORE_MEMORY, REPUTATION_MEMORY = 0.7, 0.9
# In standard deviations. Reputation that was earned earlier covers only a few harmful votes.
MAX_REPUTATION_STEP, MAX_REPUTATION = 3.0, 5.0
# Honest sensors that resist an attack also push one way; this share of a positive reputation step excuses
# drift.
DRIFT_EXCUSE = 0.4
# The participation rate is a decaying count of votes, in units of 1 / PARTICIPATION_PER_VOTE. A short memory
# denies attackers the weight of a long silence; PARTICIPATION_PER_VOTE / (1 - PARTICIPATION_MEMORY) must fit
# a uint8.
PARTICIPATION_PER_VOTE, PARTICIPATION_MEMORY = 48, 0.8
# Attackers can stay silent to gain weight, so the cap is low; district weights correct the larger skews.
MIN_PARTICIPATION_WEIGHT, MAX_PARTICIPATION_WEIGHT = 0.25, 2.5
DISTRUST_WINDOW = 20
CHUNK_ROW_COUNT = 4096

HISTORY_DTYPE = np.dtype(
    [
        ("scores", np.int8, (PROBE_COUNT,)),  # the result of accumulate_scores, in SCORE_UNIT
        ("scored_count", np.uint8),  # votes scored so far, saturating
        ("participation_rate", np.uint8),
        ("distrust", np.uint8),  # 255 * mean of (1 - trust) over about DISTRUST_WINDOW votes
        ("last_trust", np.uint8),  # 255 * trust of the latest vote
    ]
)
History = NDArray[np.void]


def decode_history(data: bytes) -> History:
    """Return a read-only view of `data` with HISTORY_DTYPE."""
    return np.frombuffer(data, HISTORY_DTYPE)


def select_rows(history: History, indexes: NDArray[np.int64]) -> History:
    """Return a copy of history[indexes]; a structured array would be copied field by field."""
    return history.view(f"V{HISTORY_DTYPE.itemsize}").take(indexes).view(HISTORY_DTYPE)


def list_chunks(row_count: int) -> list[slice]:
    """Split rows into at least one chunk, each small enough for its temporary arrays to stay in the L2
    cache."""
    return [slice(start, start + CHUNK_ROW_COUNT) for start in range(0, max(1, row_count), CHUNK_ROW_COUNT)]


def resize_history(data: bytes, row_count: int) -> bytes:
    """Append rows up to `row_count`. A new row starts at the mean participation_rate, so at weight 1."""
    history = decode_history(data)
    added = np.zeros(max(0, row_count - len(history)), HISTORY_DTYPE)
    added["participation_rate"] = round(float(history["participation_rate"].mean())) if len(history) else 0
    return data + added.tobytes()


def compute_participation_weights(history: History, mean_participation_rate: float) -> NDArray[np.float32]:
    """Return the fleet's participation_rate divided by each row's own, capped: float32[n]."""
    weights = np.float32(mean_participation_rate + PARTICIPATION_PER_VOTE) / (
        history["participation_rate"] + np.float32(PARTICIPATION_PER_VOTE)
    )
    return np.asarray(np.clip(weights, MIN_PARTICIPATION_WEIGHT, MAX_PARTICIPATION_WEIGHT), np.float32)


def quantize_scores(scores: NDArray[np.float32]) -> NDArray[np.int8]:
    """Round scores in standard deviations to SCORE_UNIT, saturating at SCORE_LIMIT."""
    return np.asarray(np.rint(np.clip(scores, -SCORE_LIMIT, SCORE_LIMIT) / np.float32(SCORE_UNIT)), np.int8)


def accumulate_scores(history: History, scores: NDArray[np.int8]) -> NDArray[np.float32]:
    """Return the history's scores float32[n, PROBE_COUNT] after adding `scores`, in SCORE_UNIT: a decaying
    sum on REPUTATION_PROBE, and a moving average on the other probes."""
    current_shares = np.maximum(1 / (history["scored_count"] + np.float32(1)), np.float32(1 - SCORE_MEMORY))
    previous = np.ascontiguousarray(history["scores"].view(np.int64)).view(np.int8).astype(np.float32)
    averages: NDArray[np.float32] = scores - previous
    step_limit = round(MAX_REPUTATION_STEP / SCORE_UNIT)
    steps = np.clip(scores[:, REPUTATION_PROBE], -step_limit, step_limit)
    averages[:, DRIFT_PROBE] -= np.float32(DRIFT_EXCUSE) * np.maximum(steps, 0)
    averages *= current_shares[:, None]
    averages += previous
    reputations = np.float32(REPUTATION_MEMORY) * previous[:, REPUTATION_PROBE] + steps
    averages[:, REPUTATION_PROBE] = np.minimum(reputations, MAX_REPUTATION / SCORE_UNIT)
    return np.maximum(averages, -round(SCORE_LIMIT / SCORE_UNIT), out=averages)


def record_round(
    data: bytes, indexes: NDArray[np.int64], scores: NDArray[np.int8], trust: NDArray[np.float32]
) -> bytes:
    """Return the history after one vote of each row in `indexes`, with scores int8[n, PROBE_COUNT]."""
    history = np.frombuffer(bytearray(data), HISTORY_DTYPE)
    history["participation_rate"] = history["participation_rate"] * np.float32(PARTICIPATION_MEMORY)
    packed = f"V{HISTORY_DTYPE.itemsize}"
    for chunk in list_chunks(len(indexes)):
        rows = select_rows(history, indexes[chunk])
        averages = np.rint(accumulate_scores(rows, scores[chunk])).astype(np.int8)
        rows["scores"].view(np.int64)[:] = averages.view(np.int64)  # one word per row, not eight bytes
        scored_counts = rows["scored_count"].astype(np.float32) + 1
        distrust = rows["distrust"].astype(np.float32)
        distrust += (255 * (1 - trust[chunk]) - distrust) / np.minimum(scored_counts, DISTRUST_WINDOW)
        rows["distrust"], rows["last_trust"] = np.rint(distrust), np.rint(255 * trust[chunk])
        rows["scored_count"] = np.minimum(scored_counts, 255)
        rows["participation_rate"] += PARTICIPATION_PER_VOTE
        history.view(packed)[indexes[chunk]] = rows.view(packed)
    return history.tobytes()
