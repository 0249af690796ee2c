"""The tally that a gateway counts while it holds the request."""

from msgspec.structs import replace

from maskvote.aggregation.robust import RobustRule
from maskvote.gateway.reporter import Reporter
from tests.cloud.cluster_harness import Cluster


def test_held_tally_is_counted_again_only_after_a_vote_in_its_district(monkeypatch):
    cluster, requests, calls = Cluster(sensor_count=30), [], []
    prepare_tally, tally_district = Reporter.prepare_tally, RobustRule.tally_district
    monkeypatch.setattr(
        Reporter, "prepare_tally", lambda *call: (requests.append(call), prepare_tally(*call))
    )
    cluster.stop_sensors(range(3))
    cluster.wait_until(lambda: None if requests else "no held request", 10, interval_s=0.005)
    monkeypatch.setattr(
        RobustRule, "tally_district", lambda *call: calls.append(call) or tally_district(*call)
    )
    reporter, request = requests[0]
    intake, request = reporter._intake, replace(request, delay_s=0.0)
    first = reporter.build_report(request)
    (other_district,) = (entry.index for entry in intake.districts if entry.index != request.district)
    assert intake.vote_log.add_vote(other_district, bytes(intake.vote_size_bytes), is_copy=True)
    assert first.content is not None and reporter.build_report(request) == first and not calls
    assert intake.vote_log.add_vote(request.district, bytes(intake.vote_size_bytes), is_copy=False)
    second, expected = (
        reporter.build_report(entry) for entry in (request, replace(request, collection_id=0))
    )
    assert second.voters != first.voters and len(calls) == 2
    assert (second.voters, second.content) == (expected.voters, expected.content)
