"""A broadcast window fits the airtime that its gateway can save (journal/bugs/windows-exceed-credit.md)."""

import pytest

from maskvote.errors import InputError
from maskvote.protocol.broadcasts import Fragment, decode_frame
from maskvote.training.plan_radio import MAX_POLL_INTERVAL_S
from tests.sensor.broadcast_harness import BroadcastNetwork
from tests.training.test_plan import UNLICENSED, create_planner

SLOW_LINK = UNLICENSED | {
    "bits_per_second": 2400,
    "seconds_per_hour": 40,
    "channel_count": 5,
    "max_datagram_bytes": 128,
}


def test_a_plan_relies_only_on_windows_that_a_gateway_can_transmit():
    create_planner([1551, 812], **SLOW_LINK).rollout.validate_rollout()
    repeating = SLOW_LINK | {"has_common_channel": False}
    with pytest.raises(InputError, match=r"cannot save the airtime of a broadcast .*; set --common-channel"):
        create_planner([1551, 812], **repeating).rollout.validate_rollout()
    small = create_planner([100, 100], **repeating).rollout
    small.validate_rollout()
    assert not small.mark_broadcasting(3600).any()


@pytest.mark.parametrize("channel_count", [1, 5])
def test_no_fragment_is_dropped_at_a_low_duty_cycle_long_after_the_announcement(channel_count):
    radio = {"gateway_duty_cycle": 0.01, "channel_count": channel_count, "has_common_channel": True}
    network = BroadcastNetwork(1024, period_s=36000, radio=radio | {"poll_interval_s": MAX_POLL_INTERVAL_S})
    network.clock.advance_time(400)
    agent = network.start_listener()
    network.end_schedule()
    network.publish_release()
    network.clock.advance_time(2500)
    assert any(isinstance(decode_frame(data), Fragment) for _, data in network.frames)
    assert not network.gateways[0].host.counters["broadcast_frames_dropped"]
    assert agent.host.counters["broadcasts_received"] == 1


def test_without_the_signal_the_last_poll_leaves_time_for_windows_and_a_download():
    assert create_planner([1874, 804], **SLOW_LINK).rollout.compute_poll_interval_s(3600) == pytest.approx(
        9 * 3600
    )
    assert create_planner([25_000] * 2, **UNLICENSED).rollout.compute_poll_interval_s(3600) == 11 * 3600
