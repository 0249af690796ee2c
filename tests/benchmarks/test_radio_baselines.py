"""The baselines must be charged no more than maskvote's link would charge them, and must learn."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.radio_baselines import link_cost
from benchmarks.radio_baselines.random_coding import compute_divergence_bits, transmit_samples
from benchmarks.radio_baselines.recipes import TUNED_RECIPES
from benchmarks.radio_baselines.training_run import trace_baseline
from maskvote.protocol.mask_codec import encode_levels
from maskvote.simulation.fleet_data import generate_fleet_data
from tests.sensor.radio_harness import RadioNetwork


@pytest.mark.parametrize(("changed_share", "round_count"), [(0.1, 1), (1.0, 30)])
def test_link_cost_is_just_below_the_metered_bytes(changed_share, round_count):
    network = RadioNetwork(301)
    network.run_rounds(1)
    network.clock.advance_time(2**28)  # A deadline in Unix seconds takes 5 bytes.
    network.commit_round()
    agent = network.boot_sensor(300)
    network.run_wake(agent)
    base = network.version.publication.levels
    network.run_rounds(round_count, changed_share=changed_share)
    network.transmissions.clear()
    network.run_wake(agent)
    download_bytes = len(encode_levels(network.version.publication.levels, base))
    charged_bytes = link_cost.compute_round_bytes(download_bytes, network.parameters.settings.vote_size_bytes)
    assert 0 <= network.get_total_bytes() - charged_bytes <= 24


def test_link_cost_with_loss_is_within_three_percent_of_the_metered_bytes():
    network = RadioNetwork(400, period_s=10**5)
    agents = [network.boot_sensor(index) for index in range(400)]
    for loss_rate in (0, 0, 0.1):  # Wakes a day apart alternate, so two open the sessions.
        base = network.version.publication.levels
        network.run_rounds(1)
        network.set_impairments(loss_rate)
        network.transmissions.clear()
        for agent in agents:
            network.run_wake(agent)
    download_bytes = len(encode_levels(network.version.publication.levels, base))
    vote_bytes = network.parameters.settings.vote_size_bytes
    charged_bytes = link_cost.compute_round_bytes(download_bytes, vote_bytes, 0.1)
    assert charged_bytes == pytest.approx(network.get_total_bytes() / 400, rel=0.03)


def test_random_coding_samples_the_posterior_at_a_few_times_its_divergence():
    rng = np.random.default_rng(1)
    prior = rng.uniform(0.2, 0.8, 203).astype(np.float32)
    shift = rng.choice([-0.1, 0.1], len(prior)).astype(np.float32)
    posteriors = np.tile(prior + shift, (20, 1))
    samples, sizes = zip(*(transmit_samples(posteriors, prior, 2.0, rng) for _ in range(100)), strict=True)
    received_shift = np.concatenate(samples).mean(0) - prior
    assert 0.9 < received_shift @ shift / (shift @ shift) < 1.05
    assert sizes[0] == np.ceil(compute_divergence_bits(posteriors[0], prior) / 2)


@pytest.fixture(scope="module")
def fleet():
    """With few trusted clips, version 0 leaves room for improvement."""
    return generate_fleet_data(
        "independent_a", 1, [50, 50], test_clips_per_sensor=10, trusted_clip_count=40, worker_count=1
    )


@pytest.mark.parametrize("name", [name for name in TUNED_RECIPES if "attacked" not in name])
def test_each_baseline_improves_on_its_first_round(fleet, name):
    recipe = replace(TUNED_RECIPES[name], round_count=20, local_step_count=1, downlink_sample_count=16)
    recipe = replace(recipe, server_rate=recipe.server_rate / 2)  # The tuned rates need 600 voters.
    curve = np.array(list(trace_baseline(fleet, recipe)))
    assert curve[-1, 1] > curve[0, 1] and (np.diff(curve[:, 0]) > 0).all()


@pytest.mark.parametrize("name", [name for name in TUNED_RECIPES if "attacked" not in name])
def test_a_majority_of_attackers_reverses_each_baseline(fleet, name):
    recipe = replace(TUNED_RECIPES[name], round_count=8, local_step_count=1, downlink_sample_count=16)
    honest, attacked = (
        next(trace_baseline(fleet, replace(recipe, attacker_share=share), 1))[1] for share in (0, 0.7)
    )
    assert attacked < honest - 3
