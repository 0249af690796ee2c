"""Copying votes to the standby, against three designs in which only sensors repeat them.

Run from the repository root: python -m experiments.radio.sensor_resend (journal/standby-copy-or-resend.md)

One district of production agents and gateways runs on the in-memory radio at 2% loss. After some rounds
without faults, the primary dies for good part of the way through a round.
"""

import statistics
from functools import partial
from unittest import mock

import msgspec

from maskvote.protocol.votes import VoteStatus
from maskvote.sensor.agent import SensorAgent, WakeResult
from maskvote.sensor.pending_votes import PendingVotes
from tests.sensor import radio_harness

SENSOR_COUNT, ROUND_COUNT, PERIOD_S, SEEDS = 200, 8, 600, (1, 2, 3)
KILL_SHARES = (0.25, 0.5, 0.75, 0.9, 0.99)
# Per backhaul message: the frame's length, a TLS 1.3 record, and the IP and TCP headers with timestamps.
BACKHAUL_OVERHEAD_BYTES = 4 + 22 + 52
# The recheck needs about a minute for its retries and the failover.
RECHECK_LEAD_S = 75


class SingleCopyVotes(PendingVotes):
    __slots__ = ()

    def record_status(self, vote, status, gateway_index):
        super().record_status(
            vote, VoteStatus.SAVED if status is VoteStatus.RECEIVED else status, gateway_index
        )


class SingleCopyAgent(SensorAgent):
    """Is content with one copy."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.votes.__class__ = SingleCopyVotes


class RecheckAgent(SingleCopyAgent):
    """Fetches again before the deadline, which resends the vote if the gateway that answers lacks it."""

    def submit_vote(self, payload, on_done):
        def schedule_recheck(result):
            delay_s = self.timing.deadline_s - RECHECK_LEAD_S - self.host.duration_clock.get_time_s()
            self.host.duration_clock.call_later(max(0, delay_s), partial(self.fetch, on_done))

        super().submit_vote(payload, schedule_recheck)


class DualSendAgent(SingleCopyAgent):
    """Sends each vote to both gateways."""

    def submit_vote(self, payload, on_done):
        def send_second_copy(result):
            if result is WakeResult.VOTE_SAVED:
                task = self._run_vote(self.votes.record.vote, is_second_copy=True)
                self._link.start_task(self._run_task(task, on_done))
            else:
                on_done(result)

        super().submit_vote(payload, send_second_copy)


DESIGNS = {
    "gateways copy": SensorAgent,
    "one copy": SingleCopyAgent,
    "recheck and resend": RecheckAgent,
    "send to both": DualSendAgent,
}


def start_district(agent_type, seed):
    network = radio_harness.RadioNetwork(SENSOR_COUNT, period_s=PERIOD_S, seed=seed)
    network.set_impairments(0.02)
    if agent_type is not SensorAgent:
        network.disconnect_partners()
    with mock.patch.object(radio_harness, "SensorAgent", agent_type):
        for sensor_index in network.roster:
            network.start_scheduler(network.boot_sensor(sensor_index))
    network.run_rounds(1, changed_share=0.2)
    return network


def measure_bytes(agent_type, seed):
    """Return (radio, backhaul) bytes per vote."""
    network = start_district(agent_type, seed)
    network.transmissions.clear()
    network.partner_messages.clear()
    network.run_rounds(ROUND_COUNT, changed_share=0.2)
    sizes = [
        len(msgspec.msgpack.encode(message)) + BACKHAUL_OVERHEAD_BYTES for message in network.partner_messages
    ]
    return [total / (SENSOR_COUNT * ROUND_COUNT) for total in (network.get_total_bytes(), sum(sizes))]


def measure_lost_votes(agent_type, seed, kill_share):
    """Return the percentage of the round's acknowledged votes that no live gateway holds at the deadline."""
    network = start_district(agent_type, seed)
    network.events.clear()
    network.clock.advance_time(kill_share * PERIOD_S)
    network.kill_gateway(0)
    network.clock.advance_time((1 - kill_share) * PERIOD_S)
    acknowledged = set(network.list_event_values("vote_acknowledged", "sensor_index"))
    return 100 * len(acknowledged - set(network.list_voters())) / len(acknowledged)


def main():
    print(
        f"design: radio and backhaul bytes per vote; percent lost for a kill at {KILL_SHARES} of the period"
    )
    for name, agent_type in DESIGNS.items():
        radio, backhaul = zip(*(measure_bytes(agent_type, seed) for seed in SEEDS), strict=True)
        lost = [
            round(statistics.mean(measure_lost_votes(agent_type, seed, share) for seed in SEEDS), 1)
            for share in KILL_SHARES
        ]
        print(f"{name}: {min(radio):.0f} to {max(radio):.0f}, {statistics.mean(backhaul):.0f}; {lost}")


if __name__ == "__main__":
    main()
