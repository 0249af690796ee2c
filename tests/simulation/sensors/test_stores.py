from maskvote.simulation.sensors.stores import StepSyncedStore


def test_equal_large_values_are_stored_once_and_read_back_by_every_sensor(tmp_path):
    store, releases = StepSyncedStore(tmp_path), [bytes([index]) * 15_000 for index in range(2)]
    rows = [(key, [*releases, b"small", b""][key % 4]) for key in range(400)]
    for key, value in rows:
        store.put("release", key, value)
    store.delete("release", 0, 1)
    store.sync_step()
    assert store.scan("release") == rows[1:]
    assert [store.get("release", key) for key in range(5)] == [None, releases[1], b"small", b"", releases[0]]
    store.close()
    assert store.path.stat().st_size < 10 * len(releases[0])
