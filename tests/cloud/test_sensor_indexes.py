import asyncio
from types import SimpleNamespace

from maskvote.cloud.commands.fleet import NAMES_PER_STEP, find_sensors, prepare_sensor_indexes


def test_lookup_between_steps_finds_names_that_are_not_indexed_yet():
    names, cache = [f"S{index}" for index in range(3 * NAMES_PER_STEP)], {}
    state = SimpleNamespace(
        sensor_names=names, compute_cached=lambda name, _, compute: cache.setdefault(name, compute())
    )

    async def find_during_preparation():
        preparation = asyncio.create_task(prepare_sensor_indexes(state))
        await asyncio.sleep(0)
        assert not preparation.done()
        found = find_sensors(state, ["s0", names[-1]])
        await preparation
        return found.tolist()

    assert asyncio.run(find_during_preparation()) == [0, len(names) - 1]
    assert find_sensors(state, names).tolist() == list(range(len(names)))
