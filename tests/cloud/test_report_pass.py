from types import SimpleNamespace

from maskvote.cloud.rounds.report_pass import DistrictReport, ReportPass
from tests.runtime.fakes import ManualClock

CONFIG = SimpleNamespace(hedge_delay_s=0.25, report_timeout_s=1.5, link_timeout_s=10.0)


class Ring:
    """Five districts; district d has primary d and standby d + 1. The quorum is 3."""

    def __init__(
        self, unavailable=(), unresponsive=(), transfer_s=0.0, is_slow=False, is_suspended=False, **options
    ):
        self.transfer_s, self.is_slow, self.max_pass_duration_s = transfer_s, is_slow, 240.0
        self.clock, self.requests, self.events = ManualClock(), [], []
        self.unavailable, self.unresponsive = set(unavailable), set(unresponsive)
        self.report_pass = ReportPass(
            self.clock,
            CONFIG,
            self,
            self,
            {district: (district, (district + 1) % 5) for district in range(5)},
            3,
            lambda *request: self.requests.append(request),
            lambda: self.events.append("stall"),
            lambda: self.events.append("finish"),
            **options,
        )
        self.report_pass.start(is_suspended)

    def is_available(self, gateway):
        return gateway not in self.unavailable

    def is_responsive(self, gateway):
        return gateway not in self.unresponsive

    def is_backhaul_slow(self):
        return self.is_slow

    def estimate_transfer_s(self, gateway):
        return self.transfer_s

    def send_report(self, district, gateway, voter_count=5, is_merged=True, is_excused=False):
        assert self.report_pass.is_awaited(district, gateway)
        report = DistrictReport(
            gateway, b"", voter_count, is_merged, "tally" if voter_count else None, is_excused
        )
        self.report_pass.add_report(district, gateway, report)

    def send_primary_reports(self, districts):
        for district in districts:
            self.send_report(district, district)

    def get_reporters(self):
        return {district: report.gateway for district, report in self.report_pass.reports.items()}


def test_healthy_pass_asks_only_primaries():
    ring = Ring()
    ring.send_primary_reports(range(5))
    assert ring.requests == [(district, district) for district in range(5)]
    assert ring.events == ["finish"]


def test_standby_reports_for_a_dead_primary_as_one_signer():
    ring = Ring(unavailable=[1])
    ring.send_primary_reports([0, 2, 3, 4])
    ring.send_report(1, 2)
    assert (ring.events, ring.report_pass.signer_count) == (["finish"], 4)


def test_disconnect_moves_the_request_to_the_standby_at_once():
    ring = Ring()
    ring.unavailable.add(1)
    ring.report_pass.handle_disconnect(1, [0, 1])
    assert ring.requests[5:] == [(1, 2)]


def test_slow_primary_is_hedged():
    ring = Ring()
    ring.send_primary_reports(range(4))
    ring.clock.advance_time(0.25)
    ring.send_report(4, 0)
    assert ring.events == ["finish"]


def test_primary_that_missed_the_version_is_hedged_from_the_start():
    assert (1, 2) in Ring(unresponsive=[1]).requests


def test_silent_district_is_omitted_after_the_timeout():
    ring = Ring()
    ring.send_primary_reports(range(4))
    ring.clock.advance_time(1.7)
    assert ring.events == []
    ring.clock.advance_time(0.1)
    assert ring.events == ["finish"]
    assert 4 not in ring.get_reporters()


def test_timeouts_scale_with_a_slow_backhaul():
    ring = Ring()
    ring.clock.advance_time(20)
    ring.send_primary_reports(range(4))
    ring.clock.advance_time(19)
    assert (len(ring.requests), ring.events) == (5, [])


def test_large_report_on_a_slow_backhaul_is_hedged_only_after_its_transfer_time():
    ring = Ring(transfer_s=150.0, is_slow=True)
    ring.send_primary_reports(range(4))
    ring.clock.advance_time(149)
    assert (len(ring.requests), ring.events) == (5, [])
    ring.clock.advance_time(2)
    assert (ring.requests[5:], ring.events) == ([(4, 0)], [])
    ring.clock.advance_time(90)
    assert ring.events == ["finish"]


def test_large_report_on_a_fast_backhaul_is_hedged_at_once_and_omitted_after_its_transfer_time():
    ring = Ring(transfer_s=4.0)
    ring.send_primary_reports(range(4))
    ring.clock.advance_time(0.25)
    assert ring.requests[5:] == [(4, 0)]
    ring.clock.advance_time(3.9)
    assert ring.events == []
    ring.clock.advance_time(0.2)
    assert ring.events == ["finish"]


def test_primary_that_missed_the_version_gets_no_transfer_time():
    ring = Ring(unavailable=[0], unresponsive=[4], transfer_s=150.0, is_slow=True)
    ring.send_report(0, 1)
    ring.send_primary_reports([1, 2, 3])
    ring.clock.advance_time(1.8)
    assert ring.events == ["finish"]


def test_unmerged_primary_loses_to_a_standby_with_more_votes():
    ring = Ring()
    ring.send_primary_reports(range(4))
    ring.send_report(4, 4, voter_count=0, is_merged=False)
    assert ring.events == []
    ring.send_report(4, 0, voter_count=500, is_merged=False)
    assert (ring.events, ring.get_reporters()[4]) == (["finish"], 0)


def test_reports_without_votes_are_no_quorum():
    ring = Ring()
    ring.send_primary_reports(range(2))
    for district in (2, 3, 4):
        ring.send_report(district, district, voter_count=0)
    assert ring.events == ["finish"]
    assert not ring.report_pass.has_quorum()


def test_overdue_quorum_stalls_and_still_completes():
    ring = Ring()
    ring.send_primary_reports(range(2))
    ring.clock.advance_time(5)
    assert (ring.events, ring.report_pass.list_awaited_gateways()) == (["stall"], [0, 2, 3, 4])
    ring.send_primary_reports([2, 3, 4])
    assert ring.events == ["stall", "finish"]


def test_silent_gateway_stalls_a_pass_in_which_no_district_has_votes():
    ring = Ring()
    for district in range(4):
        ring.send_report(district, district, voter_count=0)
    ring.clock.advance_time(9.9)
    assert ring.events == []
    ring.clock.advance_time(0.2)
    assert ring.events == ["stall"]


def test_first_report_with_votes_shortens_the_stall_timeout():
    ring = Ring()
    ring.send_report(0, 0, voter_count=0)
    ring.send_report(1, 1)
    ring.clock.advance_time(1.6)
    assert ring.events == ["stall"]


def test_quorum_that_loses_a_signer_stalls_at_the_timeout():
    ring = Ring()
    ring.send_report(0, 0, is_merged=False)
    ring.send_primary_reports([1, 2])
    ring.send_report(0, 1, voter_count=6)
    assert ring.report_pass.signer_count == 2
    ring.clock.advance_time(2)
    assert ring.events == ["stall"]


def test_excused_empty_reports_count_toward_the_quorum():
    ring = Ring(optional_districts={2, 3, 4})
    ring.send_primary_reports(range(2))
    assert ring.events == []
    ring.send_report(2, 2, voter_count=0, is_excused=True)
    assert (ring.events, ring.report_pass.has_quorum()) == (["finish"], True)


def test_redundant_pass_finishes_without_waiting_for_a_lost_reply():
    ring = Ring(is_redundant=True)
    ring.send_primary_reports(range(4))
    ring.send_report(4, 0)
    assert (len(ring.requests), ring.events) == (10, ["finish"])


def test_standby_cannot_displace_a_complete_primary_by_claiming_more_voters():
    ring = Ring(is_redundant=True)
    ring.send_report(0, 1, voter_count=500)
    ring.send_primary_reports(range(5))
    assert ring.get_reporters()[0] == 0


def test_suspended_pass_neither_stalls_nor_finishes_before_it_resumes():
    ring = Ring(is_suspended=True)
    ring.send_primary_reports([0])
    ring.clock.advance_time(30)
    ring.send_primary_reports(range(1, 5))
    assert ring.events == []
    ring.report_pass.resume()
    assert ring.events == ["finish"]


def test_standby_is_asked_if_the_turnout_needs_the_votes_of_a_silent_primary():
    ring = Ring(min_answer_count=30)
    ring.send_primary_reports(range(4))
    ring.clock.advance_time(1.6)
    ring.send_report(4, 0, voter_count=10)
    assert (ring.events, ring.report_pass.has_quorum()) == (["stall", "finish"], True)


def test_overdue_quorum_adds_no_request_to_a_slow_backhaul():
    ring = Ring(min_answer_count=30, is_slow=True, transfer_s=60)
    ring.send_primary_reports(range(4))
    ring.clock.advance_time(1.6)
    assert (ring.events, len(ring.requests)) == (["stall"], 5)


def test_a_silent_gateway_is_replaced_by_its_standby_in_a_pass_without_votes():
    ring = Ring()
    for district in range(4):
        ring.send_report(district, district, voter_count=0)
    ring.clock.advance_time(2 * CONFIG.report_timeout_s)
    assert (4, 0) in ring.requests
    assert ring.events == []


def test_a_pass_without_votes_asks_no_standby_early_on_a_slow_backhaul():
    ring = Ring(is_slow=True)
    for district in range(4):
        ring.send_report(district, district, voter_count=0)
    ring.clock.advance_time(2 * CONFIG.report_timeout_s)
    assert (len(ring.requests), ring.events) == (5, [])
