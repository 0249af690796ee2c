"""The faults that the independent checker injects into a node's process take effect, and end."""

import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from benchmarks.multi_machine.injected_faults import FaultInjector, InjectedFaults
from maskvote.errors import StorageError
from maskvote.runtime.links import Session
from maskvote.runtime.store import SqliteStore


@pytest.fixture
def node(monkeypatch, tmp_path):
    """The process of cloud-0. `apply_faults` replaces its faults, and `received` has the delivered data."""
    received = []
    monkeypatch.setattr(time, "time", lambda: 1000.0)
    monkeypatch.setattr(Session, "data_received", lambda _, data: received.append(data))
    InjectedFaults().write_file(tmp_path)
    injector = FaultInjector(tmp_path, "cloud-0")
    injector.patch_process()
    with closing(SqliteStore(tmp_path / "state")) as store:
        host = SimpleNamespace(store=store, clock=SimpleNamespace(call_later=lambda *_: None))

        def apply_faults(**fields):
            InjectedFaults(**fields).write_file(tmp_path)
            injector.poll_file(host)

        yield SimpleNamespace(injector=injector, store=store, received=received, apply_faults=apply_faults)


def test_cut_link_withholds_one_direction_until_it_heals(node):
    node.apply_faults(cut_links=frozenset({("gateway-0", "cloud-0"), ("cloud-0", "gateway-1")}))
    for index in (0, 1):
        session = Session(None, None)
        session.peer = f"gateway-{index}"
        session.data_received(b"%d" % index)
    assert (node.received, node.injector.select_reachable("gateway", range(3))) == ([b"1"], [2])
    node.apply_faults()
    assert node.received == [b"1", b"0"]


@pytest.mark.parametrize(("name", "expected_s"), [("cloud-0", 4600), ("cloud-1", 1000)])
def test_only_the_named_clock_steps(node, name, expected_s):
    node.apply_faults(clock_offsets_s={name: 3600})
    assert time.time() == expected_s


def test_full_disk_fails_a_write_only_while_it_lasts(node):
    node.apply_faults(full_disk_node="cloud-0")
    node.apply_faults()
    node.store.put("rows", 0, bytes(100_000))
    node.apply_faults(full_disk_node="cloud-0")
    with pytest.raises(StorageError, match="full"):
        node.store.put("rows", 1, bytes(100_000))
