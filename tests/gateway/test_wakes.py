import heapq
from collections import Counter

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.gateway.sensor_updates import UpdateCache
from maskvote.gateway.wakes import WakePlanner
from maskvote.model.clips import LabelledClips
from maskvote.protocol.backhaul_messages import Resignation, RoundSchedule
from maskvote.protocol.sensor_messages import FetchRequest, Participation, Vote, decode_fetch_reply
from maskvote.protocol.votes import VoteStatus
from maskvote.sensor.agent import WakeResult
from maskvote.sensor.config import create_enrollment
from maskvote.training.plan_radio import RadioSettings, estimate_airtimes
from tests.sensor.radio_harness import ANCHOR, CLOUD, FEATURES, SETTINGS, ProcessClock, RadioNetwork

PERIOD_S, ROUND_COUNT, RADIO = 100, 60, RadioSettings()
AIRTIMES = estimate_airtimes(RADIO, SETTINGS.vote_bit_count, SETTINGS.mask_bit_count)


class District:
    """Sensors without a protocol: each asks the production planner, and wakes exactly when it is told to."""

    def __init__(self, sensor_count=1000, cohort_size=10, round_count=ROUND_COUNT):
        settings = replace(SETTINGS, round_count=round_count)
        self.network = RadioNetwork(
            sensor_count, period_s=PERIOD_S, settings=settings, cohort_size=cohort_size, radio=RADIO
        )
        self.node = self.network.gateways[0].node
        self.planner, self.max_sleep_s = (
            WakePlanner(self.node.intake),
            self.network.plan_cohort().plan.max_sleep_s,
        )
        self.queue = [(self.network.clock.time_s, index) for index in range(sensor_count)]
        self.release_times_s, self.wake_count = {}, 0

    def run_for(self, duration_s, is_abstaining=False):
        """Return the wake times of the sensors that were asked to vote."""
        clock, voters = self.network.clock, {}
        end_s = clock.time_s + duration_s
        while self.queue[0][0] < end_s:
            time_s, index = heapq.heappop(self.queue)
            clock.advance_time(max(0.0, time_s - clock.time_s))
            lacks_release = self.network.release is not None and index not in self.release_times_s
            plan = self.planner.plan_wake(index, is_abstaining, lacks_release)
            assert 0 < plan.sleep_s <= self.max_sleep_s and 1 <= plan.retry_periods <= 255
            airtime_s = AIRTIMES.release_s if plan.includes_release else AIRTIMES.poll_s
            self.node.intake.record_radio_use(index, round(airtime_s * RADIO.bits_per_second / 8))
            if plan.includes_release:
                self.release_times_s[index] = clock.time_s
            if plan.participation is Participation.VOTE_NEEDED:
                voters[index] = clock.time_s
            heapq.heappush(self.queue, (clock.time_s + plan.sleep_s, index))
            self.wake_count += 1
        clock.advance_time(end_s - clock.time_s)
        return voters

    def run_round(self, **changes):
        invitations = self.node.intake.districts.get_district(0).invitations
        voters = self.run_for(self.network.version.deadline_s - self.network.clock.time_s)
        assert sorted(voters) == np.flatnonzero(invitations.mark_invited(0)).tolist()
        self.network.commit_round(counted=sorted(voters), changed_share=0, **changes)
        return voters

    def get_peak_release_occupancy(self):
        deadline_s = self.network.version.deadline_s
        counts = Counter((time_s - deadline_s) // PERIOD_S for time_s in self.release_times_s.values())
        return max(counts.values()) * AIRTIMES.release_s / PERIOD_S


def test_a_schedule_costs_few_idle_polls_and_its_release_fits_the_channel():
    district = District()
    rounds = [district.run_round(is_training=index < ROUND_COUNT - 1) for index in range(ROUND_COUNT)]
    gaps_s = np.concatenate([np.diff(sorted(voters.values())) for voters in rounds[1:]])
    assert np.quantile(gaps_s, 0.02) > AIRTIMES.vote_s
    district.network.publish_release()
    district.run_for(1000 * AIRTIMES.release_s / 0.33)
    assert len(district.release_times_s) == 1000
    assert 0.3 < district.get_peak_release_occupancy() < 0.45
    idle_poll_count = district.wake_count - 2 * 1000 - sum(map(len, rounds))
    assert idle_poll_count < 1000


@pytest.mark.parametrize("state", ["training", "paused", "finished"])
def test_an_unplanned_release_reaches_every_sensor_within_the_longest_sleep(state):
    district = District()
    for index in range(5):
        district.run_round(is_training=index < 4 or state != "finished")
    district.network.publish_release()
    if state == "training":
        for _ in range(round(district.max_sleep_s / PERIOD_S)):
            district.run_round()
    else:
        district.node.handle_message(CLOUD, RoundSchedule(6, 0, PERIOD_S, is_paused=state == "paused"))
        district.run_for(district.max_sleep_s)
    assert len(district.release_times_s) == 1000


def test_sensors_that_all_return_at_once_get_the_release_in_turn():
    district = District()
    district.network.commit_round(is_training=False)
    district.network.publish_release()
    district.queue = [(index * 0.6, index) for index in range(1000)]
    district.run_for(1000 * AIRTIMES.release_s / 0.25)
    assert len(district.release_times_s) == 1000
    assert district.get_peak_release_occupancy() < 0.45
    assert district.wake_count < 2500


@pytest.mark.parametrize("is_release_pending", [False, True])
def test_waiting_for_a_week_costs_little_more_than_idling(is_release_pending):
    district, week_s = District(20, 20), 7 * 86400
    district.run_round(is_training=not is_release_pending)
    district.node.handle_message(
        CLOUD, RoundSchedule(2, 0, PERIOD_S, not is_release_pending, is_release_pending)
    )
    district.run_for(week_s)
    assert district.wake_count / 20 < 1.5 * week_s / district.max_sleep_s


def test_an_abstainer_answers_in_each_round_of_its_invitation():
    district = District()
    for _ in range(5):
        invitations = district.node.intake.districts.get_district(0).invitations
        assert not district.run_for(PERIOD_S, is_abstaining=True)
        assert (
            sorted(district.node.intake.vote_log.abstainers)
            == np.flatnonzero(invitations.mark_invited(0)).tolist()
            != []
        )
        district.network.commit_round(counted=[])


@pytest.mark.parametrize(("lag", "expected"), [(0, Participation.SAVED), (1, Participation.VOTE_NEEDED)])
def test_a_gateway_behind_the_sensor_does_not_confirm_the_vote_of_its_own_round(lag, expected):
    network = RadioNetwork(1)
    assert network.run_wake(network.boot_sensor()) is WakeResult.VOTE_SAVED
    cache = UpdateCache(network.gateways[0].node.intake)
    reply = cache.build_fetch_reply(0, FetchRequest(network.version.number + lag))[0]
    assert decode_fetch_reply(reply).participation is expected


def test_a_second_vote_on_one_invitation_is_refused():
    district = District()
    district.run_round()
    agent = district.network.boot_sensor(min(district.run_for(PERIOD_S - 20)))
    assert district.network.run_wake(agent) is WakeResult.VOTE_SAVED
    district.network.commit_round()
    statuses, key = [], district.network.version
    vote = Vote(key.number + 1, b"", key.epoch, district.network.create_payload())
    district.node.intake.submit_vote(agent.sensor_index, vote, statuses.append)
    district.network.clock.advance_time(1.0)
    assert statuses == [VoteStatus.NOT_INVITED]


@pytest.mark.parametrize("step_s", [-86400, 86400])
def test_a_step_of_the_wall_clock_changes_no_wake(step_s):
    district = District(20, 5)
    expected = [district.planner.plan_wake(index, False, False) for index in range(20)]
    district.node.host.schedule_clock = ProcessClock(district.network.clock, step_s)
    assert [district.planner.plan_wake(index, False, False) for index in range(20)] == expected


def test_only_the_leaders_resignation_makes_an_overdue_gateway_stale():
    district = District(3, 3)
    district.network.clock.advance_time(2 * PERIOD_S)
    district.node.handle_message("cloud-1", Resignation())
    assert not district.node.intake.is_stale
    district.node.handle_message(CLOUD, Resignation())
    assert district.node.intake.is_stale


def test_the_gateways_meter_includes_lost_requests():
    network = RadioNetwork()
    agent, meter = network.boot_sensor(), network.gateways[0].node.intake.radio_meter
    network.run_wake(agent)
    unmetered_bytes, delays = network.get_total_bytes() - meter.total_bytes, iter([[], []])
    network.get_delays = lambda _: next(delays, [0.01])
    network.run_wake(agent)
    assert agent.host.counters["retries"] == 2
    assert network.get_total_bytes() - meter.total_bytes == unmetered_bytes


def test_deferred_downloads_wait_until_the_slots_have_passed():
    district = District()
    district.network.commit_round(is_training=False)
    district.network.publish_release()
    district.network.clock.advance_time(11)
    plans = []
    for index in range(100):
        plans.append(district.planner.plan_wake(index, False, True))
        district.node.intake.record_radio_use(index, round(AIRTIMES.release_s * RADIO.bits_per_second / 8))
    assert sum(plan.includes_release for plan in plans) <= 20
    assert min(plan.sleep_s for plan in plans) > 990 * AIRTIMES.release_s / 0.36


def test_enrollment_does_not_reveal_the_order_of_invitations():
    network, trusted = RadioNetwork(cohort_seed=2**62 + 12345), LabelledClips(FEATURES, np.arange(16) < 8)
    enrollment = create_enrollment(ANCHOR, network.key_set, network.parameters, network.version, trusted)
    secret = msgspec.msgpack.encode(network.parameters.cohort_seed)
    assert secret in msgspec.msgpack.encode(network.parameters) and secret not in msgspec.msgpack.encode(
        enrollment
    )


def start_idle_rollout():
    district = District()
    district.network.commit_round(is_training=False)
    district.network.publish_release()
    district.network.clock.advance_time(11)
    return district


def test_one_sensors_traffic_defers_no_download():
    district = start_idle_rollout()
    for index in range(1, 200):
        district.node.intake.record_radio_use(0, 10**6)
        district.network.clock.advance_time(5)
        assert district.planner.plan_wake(index, False, True).includes_release


def test_a_sensor_holds_one_slot_and_is_not_deferred_twice():
    district = start_idle_rollout()

    def plan_wake_on_full_channel(index):
        district.planner.plan_wake(999, False, True)
        for other_index in range(500, 999):
            district.node.intake.record_radio_use(other_index, 1000)
        return district.planner.plan_wake(index, False, True)

    plans = [plan_wake_on_full_channel(index) for index in [0] * 100 + [1]]
    assert not any(plan.includes_release for plan in plans)
    assert plans[-1].sleep_s - plans[0].sleep_s == pytest.approx(
        (AIRTIMES.poll_s + AIRTIMES.release_s) / 0.36
    )
    district.network.clock.advance_time(plans[-1].sleep_s)
    assert all(plan_wake_on_full_channel(1).includes_release for _ in range(2))


def test_a_rollback_during_training_is_in_time_in_a_district_that_sets_the_poll_interval():
    district = District(6000, round_count=200)
    district.queue = [(index / 100, index) for index in range(6000)]
    for _ in range(3):
        district.run_round()
    district.network.publish_release()
    end_s = district.network.clock.time_s + district.max_sleep_s
    while district.network.clock.time_s < end_s:
        district.run_round()
    assert len(district.release_times_s) == 6000 and max(district.release_times_s.values()) <= end_s


def test_a_gateway_without_a_leader_is_stale_after_a_period_of_a_long_round():
    district = District(3, 3)
    district.network.publish_state(extension_s=40 * PERIOD_S)
    district.node.handle_disconnect(CLOUD)
    for is_expected_stale in (False, True):
        district.network.clock.advance_time(0.6 * PERIOD_S)
        assert district.node.intake.is_stale == is_expected_stale


def test_a_rollout_that_handshakes_push_over_the_admission_limit_is_in_time(monkeypatch):
    district = District(6000, round_count=2)
    district.queue = [(index / 100, index) for index in range(6000)]
    for is_training in (True, False):
        district.run_round(is_training=is_training)
    record_use = district.node.intake.record_radio_use
    monkeypatch.setattr(
        district.node.intake,
        "record_radio_use",
        lambda index, size_bytes: record_use(index, size_bytes + 260),
    )
    district.network.publish_release()
    district.run_for(district.max_sleep_s)
    assert len(district.release_times_s) == 6000 and district.node.host.counters["releases_deferred"] > 1000


def start_full_rollout():
    """The district's slots fill the poll interval."""
    district = District(6000, round_count=2)
    district.queue = [(index / 100, index) for index in range(6000)]
    for is_training in (True, False):
        district.run_round(is_training=is_training)
    district.network.publish_release()
    return district


@pytest.mark.parametrize("seed", range(3))
def test_a_burst_in_a_full_rollout_stays_within_the_admission_limit_and_the_longest_sleep(seed):
    """The sensors of one period miss their slots, and return during the next."""
    district, rng = start_full_rollout(), np.random.default_rng(seed)
    start_s = district.network.clock.time_s + rng.uniform(0.1, 0.8) * district.max_sleep_s
    district.queue = sorted(
        (time_s + PERIOD_S * (0 <= time_s - start_s < PERIOD_S), index) for time_s, index in district.queue
    )
    district.run_for(district.max_sleep_s)
    assert len(district.release_times_s) == 6000
    assert district.get_peak_release_occupancy() < 0.42
    assert district.node.host.counters["releases_deferred"] < 250


def test_a_restarted_gateway_does_not_defer_a_download_to_a_deadline_of_its_own():
    network = start_full_rollout().network
    network.clock.advance_time(3000)
    network.start_gateway(0, network.kill_gateway(0))
    intake = network.gateways[0].node.intake
    planner, sleeps_s = WakePlanner(intake), []
    for index in range(100):
        if not (plan := planner.plan_wake(index, False, True)).includes_release:
            sleeps_s.append(plan.sleep_s)
        intake.record_radio_use(index, round(AIRTIMES.release_s * RADIO.bits_per_second / 8))
    assert sleeps_s and max(sleeps_s) < 3 * PERIOD_S
