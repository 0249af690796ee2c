"""Degenerate fleets and trusted sets give finite states and valid releases."""

import numpy as np
import pytest

from maskvote.aggregation import rounds
from maskvote.aggregation.rule_state import decode_rule_state
from maskvote.model.assessment import assess_clips
from maskvote.model.clips import LabelledClips, encode_clips
from maskvote.model.features import analyze_waveforms
from maskvote.model.mask import round_to_release
from maskvote.model.model_file import Model
from maskvote.release.computation import ReleaseInputs, compute_release
from maskvote.simulation.round_runner import RoundVotes, run_passes
from maskvote.training.cohort import STRATUM_COUNT, build_cohort, get_cell_indexes
from maskvote.training.cohort_allocation import allocate_shares
from maskvote.training.optimizer import get_positions
from maskvote.training.pretraining import create_pretrained_settings
from tests.aggregation.round_harness import configure_rule


def assert_finite_state(settings, state):
    decoded = decode_rule_state(state.rule_state, settings.vote_bit_count)
    columns = [
        records[name] for records in (decoded.sensors, decoded.districts) for name in records.dtype.names
    ]
    values = [*columns, decoded.drift, get_positions(state.optimizer), [state.publication.threshold]]
    assert np.isfinite(np.concatenate(values)).all()


def run_random_round(settings, state, trusted, districts, rng):
    """Revoke random sensors, draw their strata, and give each pass its own voters."""
    district_count, districts = districts.max() + 2, np.where(rng.random(len(districts)) < 0.3, -1, districts)
    cells = get_cell_indexes(districts, rng.integers(rng.integers(3), 3, len(districts), np.uint8))
    sizes = np.bincount(cells[cells >= 0], minlength=district_count * STRATUM_COUNT).reshape(
        -1, STRATUM_COUNT
    )
    shares = allocate_shares(sizes, rng.choice([1, 10, 100]), 30, 1.0, np.full(district_count, np.inf))
    plan = rounds.prepare_round(settings, state, trusted, 1, build_cohort(1, shares, sizes, 30, 1.0), cells)
    payloads = rng.integers(rng.choice([1, 256]), size=(len(cells), settings.vote_size_bytes), dtype=np.uint8)
    voters = [np.flatnonzero((cells >= 0) & (rng.random(len(cells)) < rng.random())) for _ in range(2)]
    passes = run_passes(settings, plan, *(RoundVotes(indexes, payloads[indexes]) for indexes in voters))
    state = rounds.complete_round(settings, state, *passes)[0]
    suspects = rounds.get_rule(settings).list_suspects(state.rule_state, districts)
    assert all(districts[suspect.sensor_index] >= 0 for suspect in suspects.sensors)
    return state


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(25))
def test_degenerate_fleet_and_trusted_clips_give_a_valid_release(monkeypatch, seed):
    rng = np.random.default_rng(seed)
    configure_rule(monkeypatch, sample_size=int(rng.choice([2, 1280])))
    clip_count, sample_rate_hz = rng.choice([2, 3, 9]), rng.choice([1000, 8000])
    waveforms = rng.normal(
        0, rng.choice([1e-5, 0.1, 1e4]), (rng.choice([1, clip_count]), sample_rate_hz // 4)
    )
    analysis = analyze_waveforms(rng.choice(waveforms, clip_count), sample_rate_hz, int(rng.choice([1, 2])))
    trusted = LabelledClips(analysis.features, (np.arange(clip_count) == 0) ^ (rng.random() < 0.5))
    settings = create_pretrained_settings(
        trusted,
        seed,
        mask_bits_per_weight=int(rng.choice([1, 3])),
        width=int(rng.choice([1, 4])),
        pretraining_step_count=3,
        distillation_step_count=int(rng.choice([0, 1, 11])),
    )
    state, districts = (
        rounds.initialize_state(settings, trusted),
        rng.integers(4, size=rng.choice([1, 3, 40])),
    )
    for _ in range(4):
        state = run_random_round(settings, state, trusted, districts, rng)
        assert_finite_state(settings, state)
    release = compute_release(ReleaseInputs(settings, state.optimizer, encode_clips(trusted)))
    assert round_to_release(settings, release.publication.levels) == release.publication.levels
    result = assess_clips(Model(settings, release.publication, 0, release.novelty), analysis)
    assert np.isfinite(result.scores).all() and not result.is_uncertain.any()
