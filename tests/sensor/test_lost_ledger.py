"""`sensor --once` without a budget exits, unless only its running time can renew the budget."""

from maskvote.sensor import process
from maskvote.sensor.ledger import Boot
from maskvote.sensor.state import LEDGER_TABLE
from tests.field.recording_sensor import RecordingSensor


def test_a_run_without_a_ledger_exits_unless_the_device_has_rebooted(tmp_path, monkeypatch):
    sensor, create_process, sleeps_s = RecordingSensor(tmp_path, monkeypatch), process.SensorProcess, []
    sensor.run_wake(0)
    sensor.machine.disk.delete(LEDGER_TABLE)

    def run_once(kernel_id):
        """Return whether the run has reported its sleep, which ends the program."""
        monkeypatch.setattr(
            process,
            "SensorProcess",
            lambda host, config, enrollment, _: create_process(
                host, config, enrollment, sleeps_s.append, Boot(kernel_id, 0.0)
            ),
        )
        sleeps_s.clear()
        sensor.machine.boot()
        sensor.cluster.scheduler.run_for(10)
        assert sensor.machine.node.budget.get_available_bytes() <= 0
        sensor.power_off()
        return bool(sleeps_s)

    assert [run_once(kernel_id) for kernel_id in (b"first", b"second", b"")] == [True, False, False]
