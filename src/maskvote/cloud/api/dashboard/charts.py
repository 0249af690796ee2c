"""Coordinates for the page's line charts, which the template draws as inline SVG."""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise

WIDTH, HEIGHT = 640, 220
LEFT, RIGHT, TOP, BOTTOM = 40, 626, 10, 194
TARGET_TICK_COUNT = 6

Point = tuple[float, float]


@dataclass(frozen=True)
class Chart:
    """`series` are in SVG coordinates. A tick is (coordinate, label).

    `segments` has each series in runs, of which no line joins one to the next.
    """

    series: dict[str, list[Point]]
    x_ticks: list[tuple[float, str]]
    y_ticks: list[tuple[float, str]]
    segments: dict[str, list[list[Point]]]


def compute_ticks(low: float, high: float, min_step: float) -> list[float]:
    """Return at least two multiples of 1, 2 or 5 times a power of ten that span [low, high]."""
    raw_step = max((high - low) / TARGET_TICK_COUNT, min_step)
    magnitude = 10.0 ** math.floor(math.log10(raw_step))
    step = next(factor * magnitude for factor in (1, 2, 5, 10) if factor * magnitude >= raw_step)
    first = math.floor(low / step)
    return [index * step for index in range(first, max(first + 1, math.ceil(high / step)) + 1)]


def build_chart(
    series: Mapping[str, Sequence[Point]],
    min_y_step: float,
    format_x: Callable[[float], str] = "{:.0f}".format,
    max_x_gaps: Mapping[str, float] | None = None,
) -> Chart | None:
    """Scale (x, value) points to the plot area; return None if there are none."""
    points = [point for values in series.values() for point in values]
    if not points:
        return None
    xs, ys = zip(*points, strict=True)
    x_ticks, y_ticks = compute_ticks(min(xs), max(xs), 1), compute_ticks(min(ys), max(ys), min_y_step)

    def scale_x(value: float) -> float:
        return round(LEFT + (value - x_ticks[0]) / (x_ticks[-1] - x_ticks[0]) * (RIGHT - LEFT), 1)

    def scale_y(value: float) -> float:
        return round(BOTTOM - (value - y_ticks[0]) / (y_ticks[-1] - y_ticks[0]) * (BOTTOM - TOP), 1)

    scaled = {
        name: [(scale_x(x), scale_y(y)) for x, y in values] for name, values in series.items() if values
    }
    segments = {}
    for name, values in scaled.items():
        max_gap, pairs = (max_x_gaps or {}).get(name, math.inf), enumerate(pairwise(series[name]), 1)
        stops = [0, *(index for index, (left, right) in pairs if right[0] - left[0] > max_gap), len(values)]
        segments[name] = [values[start:stop] for start, stop in pairwise(stops)]
    return Chart(
        scaled,
        [(scale_x(tick), format_x(tick)) for tick in x_ticks],
        [(scale_y(tick), f"{tick:g}") for tick in y_ticks],
        segments,
    )
