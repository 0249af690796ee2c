from maskvote.cloud.gateways import transfer_estimator
from maskvote.cloud.gateways.transfer_estimator import TransferEstimator
from tests.cloud.cluster_harness import Cluster


def test_cost_of_a_pass_does_not_grow_with_the_square_of_the_districts_per_gateway(monkeypatch):
    leader, calls = Cluster().leader, []
    get_invited_sensors = transfer_estimator.get_invited_sensors
    monkeypatch.setattr(
        transfer_estimator,
        "get_invited_sensors",
        lambda *arguments: calls.append(arguments) or get_invited_sensors(*arguments),
    )
    estimator = TransferEstimator(leader.state, leader._publisher)
    estimates_s = {estimator.estimate_transfer_s(0) for _ in range(100)}
    assert len(calls) == len(estimates_s) == 1 and min(estimates_s) > 0


def test_gateway_that_reports_late_extends_its_own_time_only_up_to_a_share_of_the_period():
    leader = Cluster(round_period_s=20.0, round_count=1).leader
    leader._publisher.sessions[0].record_late_report(leader.host.clock.get_time_s() + 1000)
    estimator = TransferEstimator(leader.state, leader._publisher)
    assert estimator.estimate_transfer_s(0) == 8.0 > estimator.estimate_transfer_s(1)
