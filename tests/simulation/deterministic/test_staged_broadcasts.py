"""Fault schedules with both stages and broadcasts: only a deployed release is broadcast."""

from collections import Counter

import msgspec
import pytest

from maskvote.cloud.state.release_state import Releases
from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol.registry import Fleet
from maskvote.simulation.deterministic.schedule import Schedule


def list_sampled_pairs(log):
    """Return each (release number, sensor index) that a stage has selected at any entry."""
    pairs = set()
    for entry in log.entries.values():
        if staged := msgspec.msgpack.decode(log.get_part("releases", entry), type=Releases).staged:
            strata = msgspec.msgpack.decode(log.get_part("fleet", entry), type=Fleet).get_strata()
            is_sampled = staged.stage.select_sensors(range(len(strata)), strata)
            pairs.update((staged.stage.release_number, index) for index in is_sampled.nonzero()[0].tolist())
    return pairs


def run_checked_schedule(seed):
    schedule = Schedule(seed, None, None, has_broadcasts=True, has_stages=True)
    log, counts, early_pairs = schedule.cluster.log, Counter(), set()

    def handle_event(_, kind, fields):
        if kind in ("release_accepted", "broadcast_received"):
            number, records = fields["release_number"], log.records.values()
            is_deployed = any(record.release and record.release.number == number for record in records)
            was_staged = any(r.staged_release and r.staged_release.number == number for r in records)
            if kind == "broadcast_received":
                assert is_deployed, f"release {number} was broadcast before its deployment"
                counts["broadcast_after_stage"] += was_staged
            elif not is_deployed:
                early_pairs.add((number, fields["sensor_index"]))

    schedule.cluster.event_sinks.append(handle_event)
    schedule.run_phases()
    assert early_pairs <= list_sampled_pairs(log), "a sensor outside the sample has got a staged release"
    return counts + Counter(received_in_stage=len(early_pairs))


def test_a_staged_release_reaches_only_its_sample_and_is_broadcast_once_deployed():
    counts = sum(map(run_checked_schedule, range(12)), Counter())
    assert counts["received_in_stage"] > 0 and counts["broadcast_after_stage"] > 0


def test_a_gateway_that_ignores_the_sample_is_caught(monkeypatch):
    find_release = VoteIntake.find_staged_release

    def find_for_any_sensor(intake, _, held_release):
        releases = (find_release(intake, index, held_release) for index in intake.districts.sensor_districts)
        return next(filter(None, releases), None)

    monkeypatch.setattr(VoteIntake, "find_staged_release", find_for_any_sensor)
    with pytest.raises(AssertionError, match="outside the sample"):
        list(map(run_checked_schedule, range(40)))
