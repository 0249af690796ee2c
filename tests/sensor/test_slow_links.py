"""A release on a link whose round trip is several times the first timeout."""

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.model.clips import LabelledClips
from maskvote.model.settings import create_settings
from maskvote.sensor.agent import WakeResult
from tests.sensor.device_harness import Device
from tests.sensor.radio_harness import FEATURES, RadioNetwork


@pytest.mark.parametrize("reply_timeout_s", [10.0, None])
def test_reserved_replies_of_retries_delay_no_release(reply_timeout_s):
    clips = LabelledClips(FEATURES, np.arange(16) < 8)
    settings = replace(create_settings(clips, seed=1, mask_bits_per_weight=3, width=16), round_count=100)
    network = RadioNetwork(1, settings=settings)
    network.get_delays = lambda _: [4.0]
    device, answer_times_s = Device(network, is_restarted=True, reply_timeout_s=reply_timeout_s), []
    while network.version.number < 30:
        if device.run_wake() is not WakeResult.OVER_BUDGET:
            answer_times_s.append(network.clock.time_s)
    assert np.diff(answer_times_s).max() <= network.version.max_sleep_s + 60


def test_the_widest_models_version_and_release_of_28_kb_arrive_within_75_minutes():
    """One wake would need the share of the budget that bounds a wasteful gateway."""
    clips = LabelledClips(FEATURES, np.arange(16) < 8)
    network = RadioNetwork(1, settings=create_settings(clips, seed=1, mask_bits_per_weight=3, width=64))
    for _ in range(3):
        network.commit_round(changed_share=1)
    network.publish_release()
    for _ in range(3):
        network.commit_round(changed_share=1, is_training=False)
    device, start_s = Device(network, is_restarted=True), network.clock.time_s
    while device.run_wake() is WakeResult.OVER_BUDGET:
        assert network.clock.time_s < start_s + 4500
    assert (device.agent.version, device.agent.release) == (network.version, network.release)
    assert network.get_total_bytes() > 28_000 and network.get_worst_hour_s() <= 30
    assert network.clock.time_s < start_s + 4500
