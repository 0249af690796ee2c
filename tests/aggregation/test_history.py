import numpy as np

from maskvote.aggregation import history


def compute_weights_after(attendance):
    data = history.resize_history(b"", attendance.shape[1])
    for is_online in attendance:
        indexes = np.flatnonzero(is_online)
        scores = np.zeros((len(indexes), history.PROBE_COUNT), np.int8)
        data = history.record_round(data, indexes, scores, np.ones(len(indexes), np.float32))
    rows = history.decode_history(data)
    return history.compute_participation_weights(rows, float(rows["participation_rate"].mean()))


def test_rarely_online_sensor_weighs_more_after_thousands_of_rounds():
    frequent, rare = compute_weights_after(np.arange(2000)[:, None] % np.array([1, 4]) == 0)
    assert 2.5 < rare / frequent < 4


def test_long_silence_gains_weight_for_only_a_few_rounds():
    weights = [
        compute_weights_after(np.arange(100 + count)[:, None] >= np.array([0] * 9 + [100]))[-1]
        for count in (0, 5)
    ]
    assert weights[0] == history.MAX_PARTICIPATION_WEIGHT and weights[1] < 1.4


def test_scores_and_distrust_are_averaged_for_voters_only():
    data = history.resize_history(b"", 3)
    for score, trust in ((127, 0.0), (-127, 1.0)):
        scores = np.full((1, history.PROBE_COUNT), score, np.int8)
        data = history.record_round(data, np.array([1]), scores, np.array([trust], np.float32))
    rows = history.decode_history(data)
    assert not rows["scores"][:, history.FIXED_PROBE_COUNT :].any() and not rows["scores"][[0, 2]].any()
    assert rows["distrust"].tolist() == [0, 128, 0]
    assert rows["scored_count"].tolist() == [0, 2, 0]


def test_reputation_is_a_decaying_sum_of_bounded_steps():
    data, reputations = history.resize_history(b"", 1), []
    for score in (127, 127, -10, *[-127] * 7, 10):
        scores = np.full((1, history.PROBE_COUNT), score, np.int8)
        data = history.record_round(data, np.array([0]), scores, np.ones(1, np.float32))
        reputations.append(int(history.decode_history(data)["scores"][0, history.REPUTATION_PROBE]))
    assert reputations == [30, 50, 35, 2, -28, -55, -80, -102, -122, -127, -104]
