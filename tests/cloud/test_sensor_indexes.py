import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from maskvote.cloud.commands.fleet import NAMES_PER_STEP, find_sensors, prepare_sensor_indexes
from maskvote.cloud.state.sensor_names import NameTable
from maskvote.errors import InputError
from maskvote.recordings.tables import normalize_identifier

NAME_LISTS = st.lists(
    st.text("07.aA \u00a0\u030a/", min_size=1, max_size=4), unique_by=str.casefold, max_size=40
)


def create_state(table):
    return SimpleNamespace(name_table=table, sensor_names=table.names)


@given(NAME_LISTS, st.integers(0, 40))
def test_extensions_of_one_table_find_only_their_own_names(names, count):
    """The second extension is that of a restore."""
    first, added = NameTable(msgspec.msgpack.encode(names[:count])), names[count:]
    find_sensors(create_state(first), [])
    for expected in (names, names[:count] + added[::-1]):
        part = first.encode_extension(expected[count:])
        table = NameTable(part, first)
        assert table.names == msgspec.msgpack.decode(part) == expected
        assert find_sensors(create_state(table), expected).tolist() == list(range(len(names)))
        keys = [normalize_identifier(name).casefold() for name in expected]
        for name, key in zip(expected, keys, strict=True):
            assert {index for index, other in enumerate(keys) if other == key} == set(
                table.index.find_spellings([name])
            )
    for name in added:
        with pytest.raises(InputError, match="not in the registry"):
            find_sensors(create_state(first), [name])


def test_enrollment_indexes_only_its_own_names():
    first = NameTable(msgspec.msgpack.encode([f"S{index}" for index in range(100)]))
    first.index.add_names()
    index = NameTable(first.encode_extension(["new"]), first).index
    assert index.name_count == 100 and index.add_names(1) and not index.add_names()


def test_lookup_between_steps_finds_names_that_are_not_indexed_yet():
    names = [f"S{index}" for index in range(3 * NAMES_PER_STEP)]
    state = create_state(NameTable(msgspec.msgpack.encode(names)))

    async def find_during_preparation():
        preparation = asyncio.create_task(prepare_sensor_indexes(state))
        await asyncio.sleep(0)
        assert not preparation.done()
        found = find_sensors(state, ["s0", names[-1]])
        await preparation
        return found.tolist()

    assert asyncio.run(find_during_preparation()) == [0, len(names) - 1]
    assert find_sensors(state, names).tolist() == list(range(len(names)))
