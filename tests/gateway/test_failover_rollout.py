"""P10 and P13 at a gateway that also serves its failed partner's district, by unicast."""

import heapq

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.gateway.duty_cycle import Priority
from maskvote.gateway.wakes import WakePlanner
from maskvote.protocol.keys import PAIR_KEY_SIZE_BYTES
from maskvote.protocol.registry import District, create_fleet
from maskvote.protocol.sensor_messages import Participation
from maskvote.training.cohort import split_cohort
from maskvote.training.plan_radio import RadioSettings, estimate_airtimes, estimate_downlink_airtimes
from tests.sensor.radio_harness import SETTINGS, RadioNetwork

PERIOD_S = 100


class FailedOverNetwork(RadioNetwork):
    """Gateway 1 is down. The sensors ask the production planner and limiter, without a protocol."""

    def __init__(self, sizes, duty_cycle, round_count):
        self.sizes, self.release_times_s = sizes, {}
        self.radio = RadioSettings(gateway_duty_cycle=duty_cycle)
        settings = replace(SETTINGS, round_count=round_count)
        super().__init__(sum(sizes), period_s=PERIOD_S, settings=settings, cohort_size=20, radio=self.radio)
        self.intake = self.gateways[0].node.intake
        self.planner = WakePlanner(self.intake)
        self.airtimes = estimate_airtimes(self.radio, settings.vote_bit_count, settings.mask_bit_count)
        self.queue = [
            (self.clock.time_s + self.planner.plan_wake(index, False, False).sleep_s, index)
            for index in self.roster
        ]
        heapq.heapify(self.queue)

    def start_gateway(self, index, store=None):
        if index == 0:
            super().start_gateway(0)

    def build_registry(self):
        return create_fleet(np.repeat([0, 1], self.sizes)), [District("north", 0, 1), District("south", 1, 0)]

    def publish_state(self):
        node, (fleet, districts) = self.gateways[0].node, self.build_registry()

        def split_update(peer, update):
            whole, bounds = update.assignment.districts[0], [0, self.sizes[0], sum(self.sizes)]
            parts = [
                replace(
                    whole,
                    index=index,
                    district=district,
                    **{
                        name: getattr(whole, name)[size * bounds[index] : size * bounds[index + 1]]
                        for name, size in [
                            ("sensor_indexes", 4),
                            ("pair_keys", PAIR_KEY_SIZE_BYTES),
                            ("key_generations", 2),
                        ]
                    },
                )
                for index, district in enumerate(districts)
            ]
            cohorts = dict(enumerate(split_cohort(update.cohorts[0], fleet.get_cells())))
            assignment = replace(update.assignment, districts=parts)
            type(node)._handle_update(node, peer, replace(update, cohorts=cohorts, assignment=assignment))

        node._handle_update = split_update
        super().publish_state()

    def run_period(self):
        end_s = self.clock.time_s + PERIOD_S
        while self.queue[0][0] < end_s:
            time_s, index = heapq.heappop(self.queue)
            self.clock.advance_time(max(0.0, time_s - self.clock.time_s))
            heapq.heappush(self.queue, (self.clock.time_s + self.run_sensor(index), index))
        self.clock.advance_time(end_s - self.clock.time_s)
        if self.version.is_training:
            is_training = self.version.number + 1 < self.parameters.settings.round_count
            self.commit_round(counted=[], changed_share=0, is_training=is_training)

    def run_sensor(self, index):
        """Return the time to its next wake."""
        plan = self.planner.plan_wake(index, False, bool(self.release) and index not in self.release_times_s)
        kind, priority = "poll_s", Priority.REPLY
        if plan.includes_release:
            kind, priority = "release_s", Priority.RELEASE
        elif plan.participation is Participation.VOTE_NEEDED:
            kind, priority = "vote_s", Priority.DOWNLOAD
        downlink_s = getattr(estimate_downlink_airtimes(self.radio, self.airtimes), kind)
        if not self.intake.duty_cycle.reserve_airtime(round(2500 * downlink_s) - 48, priority):
            return PERIOD_S
        self.intake.record_radio_use(index, round(2500 * getattr(self.airtimes, kind)))
        if plan.includes_release:
            self.release_times_s[index] = self.clock.time_s
        return plan.sleep_s


@pytest.mark.parametrize(("sizes", "duty_cycle"), [((900, 900), 0.1), ((200, 1600), 0.1), ((3000, 3000), 1)])
@pytest.mark.parametrize(
    ("round_count", "release_period"),
    [(3, 3), (3, 25), (3, 110), (40, 3), (200, 5)],
    ids=["planned", "late", "idle", "near_the_end", "in_training"],
)
def test_release_reaches_both_districts_within_the_longest_sleep(
    sizes, duty_cycle, round_count, release_period
):
    network = FailedOverNetwork(sizes, duty_cycle, round_count)
    for _ in range(release_period):
        network.run_period()
    network.publish_release()
    end_s = network.clock.time_s + network.plan_cohort().plan.max_sleep_s
    while network.clock.time_s < end_s:
        network.run_period()
    assert len(network.release_times_s) == sum(sizes) and max(network.release_times_s.values()) <= end_s
