from functools import partial

from hypothesis import given, settings
from hypothesis import strategies as st

from maskvote.runtime.background import MAX_SUSPENSION_S, STEP_DURATION_S, BackgroundScheduler
from tests.runtime.fakes import ManualClock

STEP_S = 1 / 16


def test_suspension_defers_due_callbacks_and_keeps_their_order():
    clock, calls = ManualClock(), []
    background = BackgroundScheduler(clock)
    background.call_in_order(partial(calls.append, "before"))
    clock.advance_time()
    background.suspend()
    background.call_later(0.1, partial(calls.append, "timer"))
    cancelled = background.call_later(0.1, partial(calls.append, "cancelled"))
    clock.advance_time(0.2)
    cancelled.cancel()
    background.call_in_order(partial(calls.append, "first message"))
    background.resume()
    background.call_in_order(partial(calls.append, "second message"))
    assert calls == ["before"]
    clock.advance_time()
    assert calls == ["before", "timer", "first message", "second message"]


def test_suspension_ends_without_resume_and_is_not_extended():
    clock, times_s = ManualClock(), []
    background = BackgroundScheduler(clock)
    background.suspend()
    background.call_later(0, lambda: times_s.append(clock.time_s))
    clock.advance_time(MAX_SUSPENSION_S / 2)
    background.suspend()
    clock.advance_time(10 * MAX_SUSPENSION_S)
    assert times_s == [MAX_SUSPENSION_S]


def test_timer_runs_within_a_burst_of_callbacks():
    clock, calls = ManualClock(), []
    background = BackgroundScheduler(clock)

    def merge_rows():
        clock.time_s += STEP_DURATION_S
        calls.append("rows")

    clock.call_later(1.5 * STEP_DURATION_S, partial(calls.append, "deadline"))
    for _ in range(4):
        background.call_in_order(merge_rows)
    clock.advance_time(1)
    assert calls == ["rows", "rows", "deadline", "rows", "rows"]


@settings(derandomize=True, max_examples=100, deadline=None)
@given(st.lists(st.tuples(st.booleans(), st.integers(1, 40)), max_size=30))
def test_background_work_gets_half_of_any_interval(actions):
    clock = ManualClock()
    background = BackgroundScheduler(clock)
    excess_s = 0.0  # the most by which the suspended time exceeds the other time, in an interval up to now
    for is_suspending, step_count in actions:
        for _ in range(step_count):
            (background.suspend if is_suspending else background.resume)()
            clock.advance_time()
            excess_s = max(0.0, excess_s + (STEP_S if background.is_suspended else -STEP_S))
            assert excess_s <= MAX_SUSPENSION_S
            clock.advance_time(STEP_S)
