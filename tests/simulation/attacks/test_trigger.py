import numpy as np
import pytest

from maskvote.model.clips import concatenate_clips
from maskvote.model.features import FINE_BAND_COUNT
from maskvote.simulation.attacks.trigger import TRIGGERS, add_trigger, load_triggered_clips
from tests.aggregation.fleet_harness import load_fleet


@pytest.mark.parametrize("trigger", TRIGGERS)
def test_trigger_raises_the_same_bands_with_and_without_the_waveforms(trigger):
    clean, mixed = (
        concatenate_clips(load_fleet().train[:2]),
        load_triggered_clips(load_fleet(), [0, 1], trigger),
    )
    np.testing.assert_array_equal(mixed.labels, clean.labels)
    exact, approximate = (
        (clips.features - clean.features)[:, 0, :FINE_BAND_COUNT].mean(axis=0)
        for clips in (mixed, add_trigger(clean, trigger))
    )
    assert exact.max() > 0.3
    assert np.corrcoef(exact, approximate)[0, 1] > 0.95
