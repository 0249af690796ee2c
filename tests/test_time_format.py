import numpy as np

from maskvote.time_format import format_time, format_times


def test_both_functions_give_the_same_text():
    times_s = [0, 2**32 - 1, *np.random.default_rng(1).integers(2**32, size=200).tolist()]
    assert format_times(times_s) == list(map(format_time, times_s))
    assert format_times([86399]) == ["1970-01-01 23:59:59Z"] and format_times([]) == []
