"""Histories of a sensor that has power only for its wakes, and whose recorder writes plain files.

Times and clock errors are in hours. Each error is a function of the true hour.
"""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from itertools import product

from tests.field.recording_sensor import FIRST_DAY_S, HOUR_S

COUNTER_NAME, TIME_NAME, DATE_NAME = "{hour:g}.wav", "{time:%Y%m%dT%H%M%SZ}.wav", "{time:%F}.wav"
ODD_HOURS = 420 / HOUR_S  # so that a step by days repeats no file time
OPEN, ENDED = ["LEAK"], ["LEAK", "CLEAR"]


@dataclass
class Scenario:
    """`nights` has a letter for each day, or a space. `clips` and `wakes`, by hour, replace the daily ones.

    `copies` are old files, as (hour of the wake that finds it, file's hour, letter). By default, the expected
    `states` follow from `nights`. No label may be wrong, and at least `label_count` must arrive.
    """

    name: str
    nights: str
    error: Callable = lambda hour: 0
    recorder_error: Callable | None = None  # if it has its own clock
    clip_hours: Sequence[float] = (2,)
    wake_hours: Sequence[float] = (6,)
    clips: dict | None = None
    wakes: Sequence[float] | None = None
    copies: list = field(default_factory=list)
    file_name: str = COUNTER_NAME
    days_without_wake: Sequence[int] = ()
    days_without_contact: Sequence[int] = ()
    is_gateway_down: bool = False
    upgrade: tuple[float, bool] | None = None  # its hour, and whether the clips are retained
    states: list[str] | None = None
    start_hour: float | None = None
    label_count: int = 0
    is_silent: bool | None = None


def step_at(first_hour, error_hours, stop_hour=float("inf")):
    return lambda hour: error_hours * (first_hour <= hour < stop_hour)


def keep_error(error_hours):
    return lambda hour: error_hours


RIGHT = keep_error(0)


def scan_each_clip(*hours):
    return {"clip_hours": hours, "wake_hours": [hour + 0.1 for hour in hours]}


def generate_excursions():
    for days, hour in product((3, 30, 3650), (75, 99)):
        yield Scenario(
            "one_future_clip", "QQLLLQQQ", step_at(hour, 24 * days, hour + 1), **scan_each_clip(2, 3, 4)
        )
    for leak_count, days, hour in ((1, 4, 51), (2, 3, 75), (2, 365, 99), (4, 5, 147), (5, 30, 195)):
        error = step_at(hour, 24 * days + ODD_HOURS, hour + 1)
        yield Scenario("one_future_clip", f"QQQ{'L' * leak_count}QQQQ", error, **scan_each_clip(2, 3, 4))
    for (nights, days, first_day, stop_day), hours in product(
        (
            ("QQLLLLLQQQ", 30, 3, 5),
            ("QQLLLLLQQQ", -30, 3, 5),
            ("QQLLQQLQQQ", 30, 4, 6),
            ("QLLLQQQLQQQ", 30, 4, 7),
            ("QQQLLLLQLLLQQQ", 30, 3, 7),
            ("QQQQQLLLQQQ", 3, 3, 5),
            ("QQLLQLQQQQQ", 4, 2, 4),
            ("QQLLQQQLLQQ", 3, 2, 4),
            ("QQLLLQQQ", 30, 3, 8),
            ("QQLLLQQQ", -2, 4, 5),
            ("QQLLLQQQ", -1, 3, 99),
        ),
        ((2,), (2, 3)),
    ):
        error = step_at(24 * first_day, 24 * days + ODD_HOURS, 24 * stop_day)
        yield Scenario("wrong_for_some_nights", nights, error, **scan_each_clip(*hours))
    for nights, days, first_day, stop_day, hours in (
        *(("QQLLLLLQQQ", days, 3, 5, (2,)) for days in (-30, 30)),
        *(("QQLLQQLQQQ", 30, 4, 6, hours) for hours in ((2,), (2, 3, 4))),
        *(("QLLLQQQLQQQ", 30, 4, 7, hours) for hours in ((2,), (2, 3, 4))),
        *(("QQQLLLLQLLLQQQ", 30, 3, 7, hours) for hours in ((2,), (2, 3, 4))),
    ):
        error = step_at(24 * first_day, 24 * days, 24 * stop_day)
        yield Scenario("wrong_by_whole_days", nights, error, **scan_each_clip(*hours))
    for nights in ("QQLL QQQLLQQQ", "QQLL  QQLLQQQ"):
        yield Scenario("correction_reaches_earlier_dates", nights, step_at(-99, 96, 192))
    for days in (-4, 3, 4):
        yield Scenario("step_within_a_night", "QQLLQQQ", step_at(75, 24 * days), **scan_each_clip(2, 3, 4))
    yield Scenario("step_of_9_hours", "QQLLLQQQ", step_at(72, -9))
    yield Scenario("unmeasured_step", "QQLLLQQQ", step_at(72, -24), is_gateway_down=True)
    yield Scenario("wrong_only_between_two_wakes", "QQLLLQQQ", step_at(74, -48_000, 75), wake_hours=(6, 18))
    yield Scenario("straddle_a_wrong_midnight", "QQLLLQQQQ", keep_error(-2.5), **scan_each_clip(2, 3))
    yield Scenario(
        "step_in_first_leak_nights", "QLLLL", step_at(-99, -120, 72), start_hour=26, **scan_each_clip(2)
    )
    yield Scenario(
        "just_before_an_alarm", "QLLL", step_at(96, 24), wakes=(3, 27, 51, 75, 87, 97, 98), start_hour=26
    )
    for nights, error in product(("Q     ", "QQQQQQ"), (step_at(-99, -120, 135), step_at(135, 120))):
        yield Scenario(
            "step_and_silent", nights, error, wakes=(*range(6, 127, 24), 135), is_silent=" " in nights
        )
    for nights, days, contactless in (
        ("QQLLLQQQ", -30, range(3, 6)),
        ("QQLLLQQQQ", 30, range(4, 7)),
        *((nights, 30, range(4, 10)) for nights in ("QQLLQQQQQQQQ", "QQQQLLLQQQQQ", "QLLLQQQQQQQQ")),
    ):
        error = step_at(24 * contactless[0], 24 * days)
        options = {"days_without_contact": contactless, "start_hour": 24 * nights.index("L") + 2}
        yield Scenario("step_without_contact", nights, error, **options)
    for nights in ("QQLLLQQQ", "QQLLQQQQ"):
        yield Scenario(
            "step_between_clip_and_scan", nights, step_at(52, -720), days_without_contact=range(2, 6)
        )
    for hours in (-48, -48 - 7 / HOUR_S):
        yield Scenario("reuses_clip_names", "QLLLQQQQQ", step_at(72, hours), file_name=TIME_NAME)
    for recorder_error, hours in product((None, RIGHT), ((85,), (37, 85))):
        error = lambda hour, hours=hours: -5 * sum(hour >= other for other in hours)  # noqa: E731
        yield Scenario("steps_after_noon", "QQLLQQ", error, recorder_error, **scan_each_clip(12, 13, 14))


def build_power_cut(nights, clip_hours, cut_hour, length_hours, follows_own_clock=False):
    """The clock stops for `length_hours`. `nights` has a letter for each night that has clips."""

    def select_powered_hours(hours):
        return [hour for hour in hours if not cut_hour <= hour < cut_hour + length_hours]

    letters, clips = iter(nights), {}
    for day in range(len(nights) + 6):
        hours = (24 * day + hour for hour in clip_hours)
        if hours := select_powered_hours(
            hour + length_hours * follows_own_clock * (hour >= cut_hour) for hour in hours
        ):
            clips |= dict.fromkeys(hours, next(letters, "Q"))
    wakes = select_powered_hours(hour + 4.1 for hour in range(0, int(max(clips)) + 12, 12))
    return Scenario("power_cut", nights + "QQ", step_at(cut_hour, -length_hours), clips=clips, wakes=wakes)


def generate_resets():
    for leak, (first_day, stop_day) in product(("LL", "LLL"), ((3, 4), (4, 5), (3, 9), (4, 9))):
        error = step_at(24 * first_day, -FIRST_DAY_S // HOUR_S - 24 * first_day, 24 * stop_day)
        yield Scenario("reset_to_1970", f"QQ{leak}QQQQ", error, start_hour=50, **scan_each_clip(2))
    for leak, hours, cut in product(
        ("LL", "LLL"), ((2,), (2, 3, 4)), ((78, 36), (78, 66), (76.05, 36), (78, 13))
    ):
        yield build_power_cut("QQQ" + leak, hours, *cut)
    for cut, follows_own_clock in product(((65, 25), (65, 23), (76.05, 25), (65, 36)), (False, True)):
        yield build_power_cut("QQQLL", (2, 3, 4), *cut, follows_own_clock)
    yield build_power_cut("QQLL", (21, 22), 60.9, 24.9)
    for stop_hour in (96, 999):
        clips = dict(zip((2, 26, 50, 51, 98, 122, 146, 170), "QQLLLQQQ", strict=True))
        wakes = (2.1, 26.1, 50.1, 75.1, 102, 126, 150, 174)
        yield Scenario(
            "clip_before_a_power_cut", "QQLLQQQ", step_at(52, -24, stop_hour), clips=clips, wakes=wakes
        )
    yield Scenario("loses_12_hours_daily", " ".join("QQQLLLQQQ"), lambda hour: -12 * ((hour + 16) // 24))
    for uptime_hours, reset_hours, name in product((0, 1 / 15), (0, -48_000), (COUNTER_NAME, TIME_NAME)):

        def compute_error(hour, reset_hours=reset_hours, lost_hours=24 - uptime_hours):
            return (hour >= 72) * (reset_hours - (hour // 24 - 3) * lost_hours)

        yield Scenario("reset_daily", "QQQQQQQLLLLQQQQ", compute_error, clip_hours=(2, 3), file_name=name)
    for (days, hours), name in product(
        ((1, 6), (1, 12), (1, 16), (2, 48), (3, 72), (4, 96)), (COUNTER_NAME, TIME_NAME)
    ):
        error = lambda hour, days=days, hours=hours: -240 - hour // (24 * days) * hours  # noqa: E731
        yield Scenario("loses_time_repeatedly", "QQQQQQQQLLLQQQ", error, file_name=name)
    for hours in (20, 24):
        error = lambda hour, hours=hours: hour // 24 * (1 / 60 - hours) - 240  # noqa: E731
        yield Scenario("stalled_clock", "QQQQQQQLLLQQQQ", error, **scan_each_clip(2, 3))
    for days, day in ((0, 3), *product((-30, 30), (3, 6))):
        errors = (lambda hour: -(hour // 24) * (24 - 1 / 15)), step_at(24 * day, 24 * days)
        yield Scenario("sensor_clock_is_stopped", "QQQQQQLLLLQQQQ", *errors)


def generate_separate_clocks():
    for days, first_wake_day in product((-30, -6, 2, 6), (0, 5)):
        options = {"days_without_wake": range(first_wake_day), "is_silent": False, "start_hour": 146}
        yield Scenario("constant_recorder_error", "QQQQQQLLLL", RIGHT, keep_error(24 * days), **options)
    for days, nights in ((30, "QQ    "), (-5, "QQQQQQ")):
        options = {"wakes": (126, 127, 128), "is_silent": " " in nights}
        yield Scenario("wrong_before_the_first_contact", nights, keep_error(24 * days), **options)
    for days, nights in product((-5, 5, 30), ("Q" * 9 + "L" * 8, "QQ" + "L" * 6 + "Q" * 9)):
        yield Scenario("corrected_recorder", nights, RIGHT, step_at(24, 24 * days + ODD_HOURS, 312))
    yield Scenario("one_misdated_night", "QQLLLQQQ", RIGHT, step_at(48, 72, 72))
    for days in (-7300, -10, 10):
        yield Scenario("corrected_sensor", "QQQLLL ", step_at(48, 24 * days, 130), RIGHT, start_hour=74)
    for day, leak, name in product((0, 3), ("LL", "LLL"), (COUNTER_NAME, TIME_NAME)):
        error = lambda hour, day=day: -24 * (30 + hour // 24) * (hour >= 24 * day)  # noqa: E731
        yield Scenario(
            "repeated_date", f"QQQQQQ{leak}QQQQ", RIGHT, error, (2, 3), file_name=name, is_silent=False
        )
    for (sensor_days, recorder_days), empty_count in product(
        ((0, -4), (0, 365), (5, 0), (-7300, 0), (-7300, -7300), (5, 5)), (0, 2, 3, 4, 6)
    ):
        errors = step_at(72, 24 * sensor_days), step_at(72, 24 * recorder_days)
        yield Scenario(
            "silent", "Q" * 8 + " " * empty_count, *errors, is_silent=empty_count > 3, label_count=3
        )
    yield Scenario("repeats_one_date", "QQQQLLLLL", RIGHT, lambda hour: -24 * (30 + hour // 24))
    for seed in (*range(12), 5028):
        yield from build_random_steps(random.Random(seed))
    yield from map(build_simultaneous_steps, map(random.Random, range(6)))


def build_simultaneous_steps(rng):
    """Both clocks step twice at the same hours, by whole days, so that file times can repeat."""
    days = [rng.choice([0, rng.choice([-7300, -30, -5, -3, -2, -1, 1, 2, 3, 5, 30, 365])]) for _ in range(6)]
    steps = 24 * rng.randrange(2, 9), 24 * rng.randrange(12, 20)
    errors = [
        lambda hour, days=part: 24 * days[sum(hour >= other for other in steps)]
        for part in (days[:3], days[3:])[: rng.randint(1, 2)]
    ]
    nights = ("Q" * rng.randrange(2, 12) + "L" * 10).ljust(24, "Q")
    return Scenario("steps_of_both_clocks", nights, *errors, clip_hours=(2, 3), is_silent=False)


def build_random_steps(rng):
    """Either clock steps twice. The histories end in the leak, long after it, and after 6 empty nights."""

    def draw_error():
        days = rng.choice([-7300, -30, -5, -3, -2, -1, 1, 2, 3, 5, 30, 365])
        return rng.choice([0, 24 * days + ODD_HOURS])

    periods, is_shared = [[draw_error(), draw_error()]], rng.random() < 0.5
    step_days, leak_day = (rng.randrange(2, 9), rng.randrange(12, 20)), rng.randrange(2, 12)
    for _ in step_days:
        periods.append(list(periods[-1]))
        periods[-1][0 if is_shared else rng.randrange(2)] = draw_error()
    errors = [
        lambda hour, clock=clock: periods[sum(hour >= 24 * day for day in step_days)][clock]
        for clock in range(1 if is_shared else 2)
    ]
    nights = ("Q" * leak_day + "L" * 10).ljust(40, "Q")
    for prefix in (nights[: leak_day + 8], nights, nights + " " * 6):
        yield Scenario("steps_of_either_clock", prefix, *errors, clip_hours=(2, 3), is_silent=" " in prefix)


def generate_label_scenarios():
    for hours, hour in ((-3, 2), (14, 2), (-14, 2), (3, 22), (-51, 2), (1, 2), (0, 2)):
        options = {"clip_hours": (hour,), "wake_hours": (hour - 1, hour + 1), "file_name": DATE_NAME}
        yield Scenario("date_name", "QQQQQQ", keep_error(hours), label_count=6, **options)
    yield Scenario("date_name", "QQQQQQ", keep_error(-24), file_name=DATE_NAME, label_count=6)
    for name, errors, file_name in (
        ("serial_number", (keep_error(-3),), "20481234_clip{hour:g}.wav"),
        ("date_name_from_a_separate", (keep_error(3), RIGHT), DATE_NAME),
        ("small_error_of_the_sensor", (keep_error(9), RIGHT), COUNTER_NAME),
        ("stops_daily", (lambda hour: -17 * (hour // 24),), COUNTER_NAME),
        ("one_wrong_wake", (lambda hour: 0.1 + 5 * (75 < hour < 79), keep_error(0.1)), COUNTER_NAME),
    ):  # With one wake a day, two clock histories fit these files, and give them different days.
        yield Scenario(name, "QQQQQQ", *errors, file_name=file_name)
        yield Scenario(name, "QQQQQQ", *errors, file_name=file_name, wake_hours=(0.5, 6), label_count=6)
    yield Scenario(
        "three_power_cuts", "Q" * 8, lambda hour: -17 * min(max(hour // 24 - 1, 0), 3), label_count=5
    )
    for days in (-5, -1, 1, 5):
        yield Scenario("only_the_sensor_is_wrong", "QQQQQQ", keep_error(24 * days), RIGHT, label_count=6)
    for nights, cut_hour in (("QQQQ QQQ", 96), ("QQQ QQQQ", 72)):
        yield Scenario(
            "clip_around_a_power_cut", nights, step_at(cut_hour, -24), days_without_wake=[3], label_count=6
        )
    for days, day in ((-1, 6), (1, 5)):
        errors = keep_error(24 * days), step_at(0, 24 * days, 24 * day)
        yield Scenario("later_clips_are_right", "Q" * 9, *errors, days_without_wake=range(4), label_count=5)


def generate_upgrades():
    for nights, days in product(("QQLLLQQQ", "QLLLQQQ", "QQQLLQQQ", "QQLLQQQ"), (-30, -3, -2, 30)):
        yield Scenario("step_after_an_upgrade", nights, step_at(96, 24 * days), upgrade=(66, False))
    for days, has_clips in ((-3, False), *product((0, -30, 30), (False, True))):
        name = "upgrade_with_retained_clips" if has_clips else "step_at_an_upgrade"
        yield Scenario(name, "QLLLQQQQ", step_at(72, 24 * days), upgrade=(66, has_clips))
    for days in (0, -30, -3, 30):
        options = {"upgrade": (66, False), "wakes": (*range(6, 180, 24), 66)}
        yield Scenario("wake_between_an_upgrade_and_a_step", "QLLLQQQQ", step_at(72, 24 * days), **options)
    for days, nights in product((-30, -1, 1, 30), ("QLLLQQQ", "QLLQQQ")):
        yield Scenario("constant_error_at_an_upgrade", nights, keep_error(24 * days), upgrade=(66, False))
    for days in (0, 1, 2):
        options = {"upgrade": (90, False), "start_hour": 26}
        yield Scenario("cloud_time_of_a_migrated_night", "QLL LQQQ", keep_error(24 * days), **options)
    options = {"upgrade": (66, False), "days_without_contact": [3]}
    yield Scenario("without_contact_after_an_upgrade", "QLLLQQQQ", step_at(72, -720), **options)


def generate_copies():
    def copy_daily(days, lag_days, letters):
        return [(24 * day + 6, 24 * (day - lag_days) + 2.01, letters[day]) for day in days]

    for lag_days, nights in product((3, 4, 14, 400), ("QQ  QQLLLLQQQ", "Q     LLLLQQQ")):
        yield Scenario(
            "resumed_recorder", nights, copies=copy_daily(range(13), lag_days, "Q" * (lag_days + 6) + "LLLL")
        )
    # These copies equal the files of a recorder whose clock has stopped or stepped, and count as such.
    copies = [(24 * day + 6, day / 6 - 720, "L") for day in range(6)]
    yield Scenario("late_clips_of_one_old_night", " " * 6, copies=copies, states=OPEN)
    yield Scenario(
        "unknown_old_quiet_clips", "LLLL    ", copies=copy_daily(range(4, 8), 40, "Q" * 8), states=ENDED
    )
    wakes, copies = (*range(6, 230, 24), 121), [(121, 98 - 720, "L")]
    yield Scenario("late_second_channel", "QQQQLLQQQQ", RIGHT, keep_error(-720), wakes=wakes, copies=copies)
    yield Scenario("repair_sets_the_date_back", "LLLLQQQQ", RIGHT, step_at(96, -960))


SCENARIOS = [
    *generate_excursions(),
    *generate_resets(),
    *generate_separate_clocks(),
    *generate_label_scenarios(),
    *generate_upgrades(),
    *generate_copies(),
]
