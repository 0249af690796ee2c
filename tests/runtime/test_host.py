import pytest

from maskvote.runtime.host import Host
from maskvote.runtime.store import SqliteStore
from tests.runtime.fakes import ManualClock, RecordingTransport


def test_failed_output_does_not_discard_the_later_ones(tmp_path):
    clock, transport = ManualClock(), RecordingTransport()
    host = Host(SqliteStore(tmp_path), transport, clock, clock, lambda *_: None)
    host.call_after_sync(lambda: int("x"))
    host.send("gateway-0", "message")
    with pytest.raises(ValueError, match="invalid literal"):
        host.flush()
    assert transport.take_messages() == ["message"]
