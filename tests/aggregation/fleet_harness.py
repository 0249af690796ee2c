"""A small synthetic fleet and a plain federated training loop."""

from functools import cache

import numpy as np

from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import Model, predict_clips
from maskvote.model.settings import select_shared_clips
from maskvote.simulation.fleet_data import generate_fleet_data
from maskvote.training.local_training import compute_expected_votes
from maskvote.training.optimizer import (
    apply_posterior,
    create_publication,
    initialize_optimizer,
    is_schedule_finished,
)
from maskvote.training.pretraining import create_pretrained_settings
from maskvote.training.vote import decode_votes, encode_votes


@cache
def load_fleet():
    return generate_fleet_data("builtin", 5, [15] * 6, trusted_clip_count=200, worker_count=1)


@cache
def load_genesis():
    """Return (settings, optimizer state, publication) of version 0."""
    trusted = load_fleet().trusted
    settings = create_pretrained_settings(trusted, 5, 20, width=16)
    state = initialize_optimizer(settings, trusted)
    return settings, state, create_publication(settings, state, trusted)


def train_until_finished(settings, state, train_clips):
    """Return the optimizer state after each round, with every sensor voting."""
    trusted, indexes, states = load_fleet().trusted, np.arange(len(train_clips)), []
    shared_clips = [select_shared_clips(trusted, index) for index in indexes]
    while not is_schedule_finished(settings, state):
        publication = create_publication(settings, state, trusted)
        expected = compute_expected_votes(settings, publication, train_clips, shared_clips)
        votes = decode_votes(
            settings, state.step, indexes, encode_votes(settings, state.step, indexes, expected)
        )
        probabilities = 0.5 + 0.5 * votes.sum(axis=0) / (len(votes) + 2)
        state = apply_posterior(settings, state, probabilities, trusted, len(votes))
        states.append(state)
    return states


def measure_test_accuracy(settings, state):
    fleet = load_fleet()
    model = Model(settings, create_publication(settings, state, fleet.trusted), state.step)
    return compute_balanced_accuracy(predict_clips(model, fleet.test.features)[1], fleet.test.labels)
