"""Voters of a busy gateway take each round's version from one broadcast, and vote in their slots."""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.model.clips import LabelledClips
from maskvote.model.settings import create_settings
from maskvote.protocol import broadcasts
from maskvote.protocol.broadcasts import Fragment
from maskvote.protocol.round_broadcasts import decode_round_announcement, encode_round_announcement
from maskvote.sensor import round_listener
from maskvote.sensor.schedule import WakeScheduler
from tests.sensor.radio_harness import FEATURES
from tests.sensor.signal_harness import CarrierReceiver, SignalNetwork

PERIOD_S, ROUND_COUNT = 90, 12
SETTINGS = create_settings(LabelledClips(FEATURES, np.arange(16) < 8), seed=1, voted_layers=())


class RoundNetwork(SignalNetwork):
    """Every round invites `cohort_size` sensors, and each version differs much from version 0."""

    def __init__(self, cohort_size=10, has_broadcast_rounds=True, sensor_count=400):
        radio = {"has_broadcast_rounds": has_broadcast_rounds, "configured_check_interval_s": 0}
        super().__init__(radio, SETTINGS, period_s=PERIOD_S)
        settings = replace(self.parameters.settings, round_count=ROUND_COUNT + 4)
        self.parameters = replace(self.parameters, settings=settings, cohort_size=cohort_size)
        self.roster = self.roster[:sensor_count]  # so that the assignment changes
        self.publish_state()
        self.run_rounds(4, changed_share=0.3)  # The gateways save airtime meanwhile.

    def start_voters(self, can_listen=lambda _: True):
        """Each sensor learns its wake at once, and the meters then start."""
        delays, self.get_delays = self.get_delays, lambda _: [0.0]
        limiters = [gateway.node.intake.duty_cycle for gateway in self.gateways.values()]
        radios = [limiter.radio for limiter in limiters]
        for limiter, radio in zip(limiters, radios, strict=True):
            limiter.set_radio(replace(radio, gateway_duty_cycle=1.0))
        for index in self.roster:
            agent = self.boot_sensor(index)
            agent.rounds.receiver = CarrierReceiver(self) if can_listen(index) else None
            agent.scheduler = WakeScheduler(agent, lambda _: self.create_payload())
            agent.scheduler.start()
        self.clock.advance_time(PERIOD_S - 1)
        for limiter, radio in zip(limiters, radios, strict=True):
            limiter.set_radio(radio)
        self.run_rounds(1, changed_share=0.3)
        self.get_delays, self.transmissions, self.sent = delays, [], []
        for host in self.list_hosts():
            host.counters.clear()

    def list_hosts(self):
        return [item.host for item in (*self.gateways.values(), *self.agents.values())]

    def count_events(self, name):
        return sum(host.counters[name] for host in self.list_hosts())

    def count_votes(self, round_count=6):
        """Run rounds, and return the number of votes in each. `missed_counts` has the missing ones."""
        counts, self.missed_counts = [], []
        for _ in range(round_count):
            self.clock.advance_time(self.version.deadline_s - self.clock.time_s)
            counts.append(len(self.list_voters()))
            intake = next(iter(self.gateways.values())).node.intake
            self.missed_counts.append(sum(map(intake.is_invited, self.roster)) - counts[-1])
            self.commit_round(changed_share=0.3)
        return counts

    def sum_downlink_s(self):
        replies = [item.data for item in self.transmissions if not item.is_uplink]
        return sum(8 * (len(data) + 48) / 20000 for data in replies + [data for _, _, data in self.sent])


def run_network(cohort_size=10, has_broadcast_rounds=True, prepare=lambda _: None, **options):
    network = RoundNetwork(cohort_size, has_broadcast_rounds)
    network.start_voters(**options)
    prepare(network)
    return network, network.count_votes()


def test_one_broadcast_replaces_the_downloads_and_no_votes_overlap():
    network, counts = run_network()
    assert (
        min(counts) >= 5 and not any(network.missed_counts) and network.count_events("round_broadcasts") == 6
    )
    assert network.count_events("rounds_received") >= sum(counts) - 2
    assert network.sum_downlink_s() < 0.06 * 6 * PERIOD_S
    votes = [item for item in network.transmissions if item.is_uplink and len(item.data) > 200]
    times_s = sorted({(round(item.time_s), item.sensor_index): item.time_s for item in votes[::-1]}.values())
    assert np.percentile(np.diff(times_s), 25) > 0.4


def test_a_voter_that_holds_an_earlier_version_decodes_the_broadcast():
    network = RoundNetwork(sensor_count=90)
    network.start_voters()
    network.count_votes(10)
    assert max(agent.host.counters["rounds_received"] for agent in network.agents.values()) >= 2
    assert not network.count_events("rounds_missed")


def test_an_uncounted_vote_keeps_its_outcome_when_the_next_version_comes_by_broadcast():
    network = RoundNetwork(sensor_count=90)
    network.start_voters()
    network.commit_delay_s = 3 * PERIOD_S  # of the uncounted votes' log entry
    network.clock.advance_time(network.version.deadline_s - network.clock.time_s)
    round_number, voters = network.version.number + 1, set(network.list_voters())
    network.commit_round(counted=[], changed_share=1.0)
    for agent in map(network.agents.get, voters):  # They are still invited.
        agent.timing.advance_wake(0.1 * PERIOD_S)
        agent.scheduler.restart_timer()
    network.count_votes(8)
    network.clock.advance_time(12 * 3600)
    outcomes = [item for item in network.events["vote_outcome"] if item["round_number"] == round_number]
    assert len(voters) >= 5 and {item["sensor_index"] for item in outcomes} == voters


def test_a_gateway_with_few_voters_and_a_cluster_without_the_setting_keep_downloads():
    for cohort_size, has_broadcast_rounds in (4, True), (10, False):
        network = RoundNetwork(cohort_size, has_broadcast_rounds)
        if has_broadcast_rounds:
            network.parameters = replace(network.parameters, round_period_s=4 * PERIOD_S)
            network.roster = network.roster[:-1]
        network.start_voters()
        assert sum(network.count_votes()) >= 12 and not network.count_events("round_announcements")


def test_sensors_that_cannot_listen_download_and_starve_no_broadcast():
    network, counts = run_network(can_listen=lambda index: index % 5)
    voters = set(network.list_event_values("vote_acknowledged", "sensor_index"))
    assert min(counts) >= 5 and not any(network.missed_counts) and any(index % 5 == 0 for index in voters)
    assert not network.count_events("broadcast_frames_dropped")


def forge_fragments(network):
    def alter_frame(data):
        frame = broadcasts.decode_frame(data)
        forged = Fragment(frame.object_id, frame.index, network.random.randbytes(len(frame.data)))
        return [broadcasts.encode_frame(forged, 0), data]

    network.alter_frame = alter_frame


def test_forged_fragments_cost_no_vote():
    network, counts = run_network(prepare=forge_fragments)
    assert min(counts) >= 5 and not any(network.missed_counts) and not network.count_events("rounds_missed")


def test_jammed_broadcasts_leave_the_downloads_that_the_duty_cycle_allows():
    network, counts = run_network(prepare=lambda network: setattr(network, "alter_frame", lambda _: []))
    assert network.count_events("rounds_missed") and not network.count_events("rounds_received")
    assert min(counts) >= 1 and network.count_events("votes_deferred")


def test_the_standby_broadcasts_while_the_primary_is_dead():
    """A voter's failover takes its first round, and it votes in the next."""
    network, _ = run_network(prepare=lambda network: network.kill_gateway(0))
    intake = network.gateways[1].node.intake
    invited = set(filter(intake.is_invited, network.roster))
    network.count_votes(2)
    assert {index for _, index, _ in network.sent} == {1}
    assert len(invited) >= 10 and invited <= set(
        network.list_event_values("vote_acknowledged", "sensor_index")
    )


def test_neighbors_broadcast_at_different_times():
    phases_s = []
    for dead_index in 1, 0:
        network, _ = run_network(prepare=lambda network, index=dead_index: network.kill_gateway(index))
        start_s = network.version.deadline_s - 2 * PERIOD_S  # of the last round
        phases_s.append([time_s - start_s for time_s, _, _ in network.sent if time_s > start_s])
    assert max(phases_s[0]) + 0.12 < min(phases_s[1])


def test_a_restart_of_the_gateway_between_announcement_and_broadcast_loses_no_invitation():
    network = RoundNetwork()
    network.start_voters()
    network.clock.advance_time(0.25 * PERIOD_S)
    waiting = {index for index, agent in network.agents.items() if agent.rounds.get_start_s() < np.inf}
    network.start_gateway(0, network.kill_gateway(0))
    network.count_votes(3)
    voters = set(network.list_event_values("vote_acknowledged", "sensor_index"))
    assert len(waiting) >= 5 and len(waiting & voters) >= len(waiting) / 2


@pytest.mark.parametrize(
    "changes", [{"slot_ticks": 2**17 - 1}, {"lead_ticks": 0}, {"duration_ticks": 2**14 - 1}]
)
def test_a_lying_announcement_takes_neither_the_next_wake_nor_the_budget(changes, monkeypatch):
    def decode_forged(data):
        forged = replace(decode_round_announcement(data), **changes)
        return decode_round_announcement(encode_round_announcement(forged) + b"later fields")

    monkeypatch.setattr(round_listener, "decode_round_announcement", decode_forged)
    network, _ = run_network(prepare=lambda network: setattr(network, "alter_frame", lambda _: []))
    assert network.count_events("round_announcements")
    network.clock.advance_time(PERIOD_S)
    for agent in network.agents.values():
        assert agent.rounds.receiver.sum_listening_s() <= 0.625 * 30
        assert agent.next_wake_s <= network.clock.time_s + network.version.max_sleep_s
