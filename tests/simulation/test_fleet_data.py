import numpy as np
import pytest

from maskvote.errors import InputError
from maskvote.model.clips import concatenate_clips, encode_clips
from maskvote.model.features import extract_features
from maskvote.simulation import fleet_data
from maskvote.simulation.clip_cache import CACHE_VARIABLE, ClipCache
from maskvote.simulation.fleet_data import generate_fleet_data, generate_waveforms

SMALL = {"train_clips_per_sensor": 4, "test_clips_per_sensor": 2, "trusted_clip_count": 20}


def encode_fleet(fleet):
    return encode_clips(concatenate_clips([*fleet.train, fleet.test, fleet.trusted]))


def test_fleet_depends_on_the_seed_and_not_on_the_worker_count():
    fleets = [
        generate_fleet_data("builtin", seed, [5, 1, 9], worker_count=count, **SMALL)
        for seed, count in ((1, 1), (1, 3), (2, 1))
    ]
    assert encode_fleet(fleets[0]) == encode_fleet(fleets[1]) != encode_fleet(fleets[2])


def test_splits_are_disjoint_and_the_scored_ones_are_balanced():
    fleet = generate_fleet_data("builtin", 1, [5, 1, 9], **SMALL)
    features = concatenate_clips([*fleet.train, fleet.test, fleet.trusted]).features
    assert len(np.unique(features, axis=0)) == 15 * 6 + 20
    assert fleet.test.labels.mean() == fleet.trusted.labels.mean() == 0.5
    assert np.bincount(fleet.test_districts).tolist() == [10, 2, 18]
    assert len(set(fleet.district_materials)) == 3


def test_waveforms_are_those_behind_the_features():
    fleet = generate_fleet_data("builtin", 1, [2, 2], **SMALL)
    waveforms, labels = generate_waveforms(fleet.source, 3)
    assert waveforms.dtype == np.float32
    assert 0 < np.abs(waveforms).max() < 1
    np.testing.assert_array_equal(
        extract_features(waveforms, fleet.source.sample_rate_hz), fleet.train[3].features
    )
    np.testing.assert_array_equal(labels, fleet.train[3].labels)


@pytest.mark.parametrize("share", [0.0, 0.7, 1.0])
def test_leak_free_share_sets_the_share_of_sensors_without_leak_clips(share):
    fleet = generate_fleet_data("builtin", 1, [50, 50], leak_free_share=share, **SMALL)
    assert np.mean([not clips.labels.any() for clips in fleet.train]) == pytest.approx(share, rel=0.15)


def test_trusted_clips_come_only_from_the_surveyed_districts():
    fleet = generate_fleet_data("builtin", 1, [3] * 4, trusted_district_share=0.25, **SMALL)
    counts = [len(generate_waveforms(fleet.source, index, "trusted")[1]) for index in range(12)]
    assert sorted(np.bincount(fleet.sensor_districts, counts)) == [0, 0, 0, 20]


def test_trusted_labels_do_not_identify_the_sensor():
    fleet = generate_fleet_data("builtin", 1, [5, 5], **SMALL)
    assert all(generate_waveforms(fleet.source, index, "trusted")[1].mean() == 0.5 for index in range(10))


def test_unknown_family_is_refused():
    with pytest.raises(InputError, match="'absent'"):
        generate_fleet_data("absent", 1, [1])


def test_unlabelled_and_wrong_label_shares_change_only_the_training_labels():
    exact = generate_fleet_data("builtin", 1, [200], worker_count=1, **SMALL)
    fleet = generate_fleet_data(
        "builtin", 1, [200], worker_count=1, unlabelled_share=0.4, wrong_label_share=0.2, **SMALL
    )
    labelled = [index for index, clips in enumerate(fleet.train) if len(clips)]
    actual, expected = (
        concatenate_clips([data.train[index] for index in labelled]) for data in (fleet, exact)
    )
    assert len(labelled) == pytest.approx(120, abs=20)
    assert (actual.labels != expected.labels).mean() == pytest.approx(0.2, abs=0.05)
    np.testing.assert_array_equal(actual.features, expected.features)
    assert encode_clips(fleet.test) == encode_clips(exact.test)


@pytest.mark.parametrize("family", ["builtin", "field"])
def test_clips_and_labels_on_demand_equal_the_resident_ones(monkeypatch, family):
    resident = generate_fleet_data(family, 1, [20, 9], unlabelled_share=0.3, **SMALL)
    monkeypatch.setattr(fleet_data, "MAX_RESIDENT_SENSOR_COUNT", 10)
    on_demand = generate_fleet_data(family, 1, [20, 9], unlabelled_share=0.3, **SMALL)
    assert isinstance(on_demand.train, fleet_data.OnDemandClips)
    assert encode_fleet(on_demand) == encode_fleet(resident)
    assert [row.tolist() for row in on_demand.list_train_labels()] == [
        clips.labels.tolist() for clips in resident.train
    ]


def test_cache_replaces_generation_separates_seeds_and_ignores_damaged_rows(monkeypatch, tmp_path):
    expected = [encode_fleet(generate_fleet_data("builtin", seed, [3], **SMALL)) for seed in (1, 2)]
    monkeypatch.setenv(CACHE_VARIABLE, str(tmp_path))
    generate_fleet_data("builtin", 1, [3], **SMALL)
    ClipCache(next(tmp_path.iterdir())).execute_statement("UPDATE items SET value = x'00' WHERE rowid = 2")
    for _ in range(2):
        assert [
            encode_fleet(generate_fleet_data("builtin", seed, [3], **SMALL)) for seed in (1, 2)
        ] == expected
        monkeypatch.setattr(fleet_data, "generate_waveforms", None)
