import asyncio

from maskvote.simulation.cluster.logical_clock import LogicalClock


def test_jump_between_reading_the_clock_and_starting_a_timer_does_not_delay_the_timer():
    async def wait_for_deadline(deadline_s):
        time_s, expired = [0.0], asyncio.Event()
        clock = LogicalClock(lambda: time_s[0], lambda due_s: None)
        remaining_s = deadline_s - clock.get_time_s()
        time_s[0] = deadline_s
        clock.call_later(remaining_s, expired.set)
        await asyncio.wait_for(expired.wait(), 30)
        return clock.get_time_s()

    assert asyncio.run(wait_for_deadline(3.0)) == 3.0
