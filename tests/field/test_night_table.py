"""The night table, against a dictionary of cells."""

import numpy as np
import pytest

from maskvote.field.night_table import (
    LEVEL_COUNT,
    RETAINED_NIGHT_COUNT,
    NightCells,
    NightTable,
    build_night_cells,
)
from maskvote.field.nights import Night

FIRST_NIGHT = 20_000


def create_random_cells(generator, sensor_count, nights, release_count, has_levels):
    keys = generator.permutation(sensor_count * len(nights))[: generator.integers(60)]
    return NightCells(
        keys % sensor_count,
        nights.start + keys // sensor_count,
        generator.integers(1, 256, len(keys), np.uint8),
        generator.random(len(keys)) < 0.3,
        2**32 - 1 - generator.integers(0, release_count, len(keys), np.uint32),
        generator.integers(0, 256, (len(keys), LEVEL_COUNT), np.uint8) if has_levels else None,
    )


def read_cells(table, nights, sensors):
    readers = table.read_score_bins, table.read_uncertain_flags, table.read_releases, table.read_levels
    return np.dstack([read_column(nights, sensors).astype(np.int64) for read_column in readers])


@pytest.mark.parametrize("release_count", [3, 1000])
@pytest.mark.parametrize("seed", range(5))
def test_reads_equal_those_of_a_dictionary(seed, release_count):
    generator, table = np.random.default_rng(seed), NightTable(4)
    expected, written_nights, empty_cell = {}, set(), [0] * (3 + LEVEL_COUNT)
    for step in range(60):
        if generator.random() < 0.2:
            table.set_sensor_count(int(generator.integers(3, 20)))
            table.clear_sensors(cleared := generator.integers(0, table.sensor_count, 1))
            kept_sensors = set(range(table.sensor_count)) - set(cleared.tolist())
            expected = {key: cell for key, cell in expected.items() if key[0] in kept_sensors}
        nights = range(FIRST_NIGHT + 3 * step - 100, FIRST_NIGHT + 3 * step)
        has_levels = step > 20 and generator.random() < 0.5
        cells = create_random_cells(generator, table.sensor_count, nights, release_count, has_levels)
        table.write_cells(cells)
        levels = cells.levels if has_levels else np.zeros((len(cells.sensors), LEVEL_COUNT), int)
        for sensor, night, *cell in np.column_stack([*cells[:5], levels]).tolist():
            expected[sensor, night] = cell
            written_nights.add(night)
        retained = sorted(written_nights)[-RETAINED_NIGHT_COUNT:]
        expected = {key: cell for key, cell in expected.items() if key[1] in retained}
        window = range(nights.start - 20, nights.stop + 2)
        for sensors in (slice(None), slice(1, 3), generator.integers(0, table.sensor_count, 3)):
            assert read_cells(table, window, sensors).tolist() == [
                [expected.get((sensor, night), empty_cell) for night in window]
                for sensor in np.arange(table.sensor_count)[sensors].tolist()
            ]
        assert table.list_nights() == retained


@pytest.mark.parametrize("release_count", [3, 1000])
def test_a_window_and_single_cells_equal_the_written_cells(release_count):
    generator, table, copy = np.random.default_rng(1), NightTable(5), NightTable(5)
    nights = range(FIRST_NIGHT, FIRST_NIGHT + 120)
    for _ in range(40):
        table.write_cells(create_random_cells(generator, 5, nights, release_count, False))
    copy.write_cells(create_random_cells(generator, 5, nights[-9:], release_count, True))
    for sensors in (np.array([3, 0]), np.array([1, 2, 4])):
        copy.replace_sensors(sensors, table.read_window(nights, sensors))
    expected = read_cells(table, nights, slice(None))
    assert read_cells(copy, nights, slice(None)).tolist() == expected.tolist()
    sensors, offsets = generator.integers(0, 5, 200), generator.integers(0, len(nights), 200)
    cells = copy.read_cells(sensors, FIRST_NIGHT + offsets)
    assert np.column_stack(cells[2:5]).tolist() == expected[sensors, offsets, :3].tolist()


def test_a_night_in_the_far_future_expires_one_night():
    table, numbers = NightTable(1), range(FIRST_NIGHT, FIRST_NIGHT + RETAINED_NIGHT_COUNT)
    table.write_cells(build_night_cells({0: [Night(0, 100, False, number) for number in numbers]}))
    table.write_cells(build_night_cells({0: [Night(0, 200, True, FIRST_NIGHT + 9000, release=7)]}))
    assert table.read_score_bins(numbers).tolist() == [[0] + [100] * (RETAINED_NIGHT_COUNT - 1)]
    future = range(FIRST_NIGHT + 9000, FIRST_NIGHT + 9001)
    assert read_cells(table, future, slice(None)).tolist() == [[[200, 1, 7] + [0] * LEVEL_COUNT]]


def test_a_read_is_a_copy():
    table, nights = NightTable(2), range(FIRST_NIGHT, FIRST_NIGHT + 1)
    table.write_cells(build_night_cells({1: [Night(0, 100, False, FIRST_NIGHT)]}))
    table.read_score_bins(nights)[:] = 5
    assert table.read_score_bins(nights).tolist() == [[0], [100]]


def test_two_million_sensors_take_half_of_four_gigabytes():
    table, cells = NightTable(2000), build_night_cells({0: [Night(0, 100, False, FIRST_NIGHT, release=9)]})
    table.write_cells(cells)
    assert 1000 * table.size_bytes == 546e6
    table.write_cells(cells._replace(levels=np.ones((1, LEVEL_COUNT), np.uint8)))
    assert 1000 * table.size_bytes == 2002e6


@pytest.mark.parametrize(
    ("name", "values", "message"),
    [
        ("sensors", [-1], "cells.sensors has the value -1, expected 0 to 1"),
        ("sensors", [2], "cells.sensors has the value 2, expected 0 to 1"),
        ("nights", [-1], "cells.nights has the value -1"),
        ("score_bins", [0], "cells.score_bins has the value 0, expected 1 to 255"),
        ("releases", [1, 2], r"cells.releases has the shape \(2,\), expected \(1,\)"),
        ("levels", [[1, 2]], r"cells.levels has the shape \(1, 2\), expected \(1, 8\)"),
    ],
)
def test_invalid_cells_change_nothing(name, values, message):
    table, cells = NightTable(2), build_night_cells({0: [Night(0, 100, False, FIRST_NIGHT)]})
    with pytest.raises(ValueError, match=message):
        table.write_cells(cells._replace(**{name: np.array(values)}))
    assert table.list_nights() == []
