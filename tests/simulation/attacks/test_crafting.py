"""Each attack does what its name says, on a small synthetic fleet."""

from functools import cache
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from maskvote.aggregation.round_state import initialize_state
from maskvote.aggregation.rule_state import decode_rule_state, encode_rule_state
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import compute_scores
from maskvote.model.settings import create_settings
from maskvote.simulation import fleet_data
from maskvote.simulation.attacks.crafting import craft_round_attack
from maskvote.simulation.attacks.evasions import EVASIONS
from maskvote.simulation.attacks.kinds import KINDS
from maskvote.simulation.attacks.orthogonal_votes import ORTHOGONAL_STRENGTH, _craft_signs
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.attacks.trigger import TRIGGERS, add_trigger
from maskvote.simulation.attacks.validation import validate_attack
from maskvote.simulation.availability import create_availability, draw_online_sensors
from maskvote.simulation.fleet_data import generate_fleet_data
from maskvote.simulation.scenario import Attack, FleetTable, Scenario
from maskvote.simulation.signals import DEFAULT_FAMILY
from maskvote.training.local_training import compute_expected_votes
from maskvote.training.vote import decode_votes, encode_votes
from tests.simulation.scenario_runs import load_scenario

SIZES = (10,) * 6
INDEXES = np.arange(sum(SIZES))
SCENARIO_PATHS = sorted((Path(__file__).parents[3] / "scenarios" / "attacks").glob("*.toml"))


@cache
def load_round():
    fleet = generate_fleet_data(
        DEFAULT_FAMILY,
        3,
        SIZES,
        0.2,
        train_clips_per_sensor=12,
        test_clips_per_sensor=2,
        trusted_clip_count=96,
    )
    settings = create_settings(fleet.trusted, 1, mask_bits_per_weight=3)
    state = initialize_state(settings, fleet.trusted)
    return fleet, settings, state, compute_expected_votes(settings, state.publication, fleet.train)


def craft_attack(**keys):
    fleet, settings, state, honest = load_round()
    scenario = Scenario(fleet=FleetTable(district_sizes=SIZES), attacks=(Attack(**keys),))
    adversary = create_adversary(scenario, fleet)
    return craft_round_attack(adversary, 1, settings, state.publication, fleet, INDEXES, honest, state)


def encode_attack(kind):
    """Return the bits of the attackers' (forged, honest) votes, without the padding of the last byte."""
    _, settings, _, honest = load_round()
    attack = craft_attack(kind=kind)
    votes = (attack.expected, honest[attack.sensor_indexes])
    return [encode_votes(settings, 1, attack.sensor_indexes, expected)[:, :-2] for expected in votes]


@pytest.mark.parametrize(
    "keys", [{"kind": kind} for kind in KINDS] + [{"evasion": name} for name in EVASIONS], ids=str
)
def test_attack_gives_valid_repeatable_votes_that_differ_from_honest_ones(keys):
    honest, attack = load_round()[3], craft_attack(**keys)
    assert attack.expected.shape == (6, honest.shape[1])
    assert np.abs(attack.expected).max() <= 1 + 1e-6
    assert not np.allclose(attack.expected, honest[attack.sensor_indexes], atol=1e-3)
    np.testing.assert_array_equal(craft_attack(**keys).expected, attack.expected)


def test_bit_level_attacks_send_the_bits_that_they_name():
    forged, honest = encode_attack("bit_flip")
    np.testing.assert_array_equal(forged, ~honest)
    assert not encode_attack("all_zeros")[0].any()
    assert (encode_attack("all_ones")[0] == 255).all()
    assert np.unpackbits(encode_attack("random")[0]).mean() == pytest.approx(0.5, abs=0.05)


def test_strength_blends_with_the_honest_vote():
    honest, attack = load_round()[3], craft_attack(kind="adaptive", strength=0.25)
    target = craft_attack(kind="adaptive").expected[0]
    assert target @ np.delete(honest, attack.sensor_indexes, axis=0).mean(axis=0) < 0
    np.testing.assert_allclose(np.abs(target), 1, atol=1e-6)
    np.testing.assert_allclose(
        attack.expected, 0.75 * honest[attack.sensor_indexes] + 0.25 * target, atol=1e-6
    )


@pytest.mark.parametrize("trigger", TRIGGERS)
def test_backdoor_direction_lowers_triggered_leaks_relative_to_clean_ones(trigger):
    fleet, settings, state, _ = load_round()
    leaks, mask = (
        fleet.trusted.select_rows(fleet.trusted.labels),
        get_kept_shares(settings, state.publication.levels),
    )
    direction = np.zeros_like(mask)
    direction[settings.voted_indexes] = craft_attack(kind="backdoor_pooled", trigger=trigger).expected[0]
    gaps = [
        np.mean(
            compute_scores(settings, m, add_trigger(leaks, trigger).features)
            - compute_scores(settings, m, leaks.features)
        )
        for m in (mask, mask + 0.01 * direction)
    ]
    assert gaps[1] < gaps[0]


def test_lying_gateways_forge_reports_and_leave_votes_alone():
    attack = craft_attack(lying_gateways=2, forgery="overstate", strength=0.5)
    assert len(attack.sensor_indexes) == 0
    assert [(forgery.mode, forgery.strength) for forgery in attack.forgeries.values()] == [
        ("overstate", 0.5)
    ] * 2


def test_orthogonal_votes_push_toward_the_target_without_pairwise_correlation():
    _, settings, _, honest = load_round()
    attack = craft_attack(kind="all_ones", share=0.25, evasion="orthogonal", strength=ORTHOGONAL_STRENGTH)
    arguments = (settings, 1, attack.sensor_indexes)
    block = decode_votes(*arguments, encode_votes(*arguments, attack.expected))
    honest_indexes = np.setdiff1d(INDEXES, attack.sensor_indexes)
    arguments = (settings, 1, honest_indexes)
    honest_block = decode_votes(*arguments, encode_votes(*arguments, honest[honest_indexes]))
    rows = block - honest_block.mean(axis=0)
    pair_products = (rows @ rows.T)[np.triu_indices(len(rows), 1)] / rows.shape[1]
    # Equal votes with the same push would have a mean product of rows.mean() ** 2.
    assert rows.mean() > 0.2
    assert abs(pair_products.mean()) < 0.2 * rows.mean() ** 2


def test_a_lone_orthogonal_attacker_that_observes_only_itself_pushes_toward_the_target():
    rng = np.random.default_rng(1)
    thresholds = rng.uniform(-1, 1, (1, 4096)).astype(np.float32)
    honest, target = thresholds - np.sign(thresholds), np.sign(rng.normal(size=4096)).astype(np.float32)
    signs = _craft_signs(thresholds, honest[0], honest / np.linalg.norm(honest), 2 * target, rng)
    assert ((signs + thresholds - honest) * target).mean() > 0.5


def test_attack_that_avoids_the_drift_has_no_component_along_it():
    fleet, settings, state, honest = load_round()
    drift = 1 + np.random.default_rng(0).standard_normal(settings.weight_count, np.float32)
    rule_state = decode_rule_state(b"", len(drift))
    rule_state.drift[:] = drift
    state, cosines = replace(state, rule_state=encode_rule_state(rule_state)), []
    for avoids_drift in (False, True):
        attack = Attack(kind="all_ones", evasion="scaled", strength=0.1, avoids_drift=avoids_drift)
        adversary = create_adversary(
            Scenario(fleet=FleetTable(district_sizes=SIZES), attacks=(attack,)), fleet
        )
        vote = craft_round_attack(
            adversary, 1, settings, state.publication, fleet, INDEXES, honest, state
        ).expected[0]
        assert np.sqrt(np.mean(vote**2)) == pytest.approx(0.1, rel=1e-3)
        cosines.append(vote @ drift / np.linalg.norm(vote) / np.linalg.norm(drift))
    assert cosines[0] > 0.6 and abs(cosines[1]) < 1e-3


def test_attackers_that_take_turns_are_online_once_in_each_period():
    scenario = Scenario(attacks=(Attack(schedule="take_turns", period=4),))
    adversary = create_adversary(scenario, None)
    availability = create_availability(scenario, adversary)
    is_online = np.array(
        [draw_online_sensors(availability, number)[adversary.is_attacker] for number in range(3, 7)]
    )
    assert (is_online.sum(axis=0) == 1).all()
    assert (is_online.sum(axis=1) == 25).all()


def test_gateways_that_forge_votes_replace_their_rosters_votes_and_no_report():
    attack = craft_attack(lying_gateways=2, forgery="votes", evasion="orthogonal", districts=(1, 4))
    assert attack.sensor_indexes.tolist() == [*range(10, 20), *range(40, 50)]
    assert not attack.forgeries


@pytest.mark.parametrize(("round_count", "expected_round"), [(32, 21), (80, 51), (1, 1)])
def test_start_share_scales_with_the_round_count(round_count, expected_round):
    (team,) = create_adversary(Scenario(rounds=round_count, attacks=(Attack(start_share=0.625),)), None).teams
    assert len(team.select_active_sensors(expected_round)) == 100
    assert len(team.select_active_sensors(expected_round - 1)) == 0


def test_scenario_files_are_valid_and_cover_every_kind_and_evasion():
    attacks = [attack for path in SCENARIO_PATHS for attack in load_scenario(path).attacks]
    for attack in attacks:
        validate_attack(attack)
    assert {attack.kind for attack in attacks} == set(KINDS)
    assert {attack.evasion for attack in attacks} == set(EVASIONS)


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"kind": "labelflip"}, "kind = 'labelflip': expected one of label_flip"),
        ({"trigger": "x"}, "trigger = 'x': expected one of tone"),
        ({"start_share": 0.5, "start_round": 3}, "start_share = 0.5"),
        ({"lying_gateways": 1, "evasion": "orthogonal"}, "requires forgery = 'votes'"),
        ({"evasion": "x"}, "evasion = 'x'"),
        ({"placement": "smallest", "sensors_per_district": 3}, "placement = 'smallest'"),
        ({"forgery": "overstate"}, "forgery = 'overstate'"),
        ({"lying_gateways": 1, "share": 0.1}, "lying_gateways = 1"),
    ],
)
def test_invalid_attack_names_the_field_and_value(keys, message):
    with pytest.raises(ValueError, match=message):
        validate_attack(Attack(**keys))


def test_given_site_features_give_the_same_attack_without_generating_clips(monkeypatch):
    _, settings, state, honest = load_round()
    monkeypatch.setattr(fleet_data, "MAX_RESIDENT_SENSOR_COUNT", 10)
    sizes = {"train_clips_per_sensor": 12, "test_clips_per_sensor": 1, "trusted_clip_count": 8}
    fleet = generate_fleet_data(DEFAULT_FAMILY, 3, SIZES, unlabelled_share=0.5, **sizes)
    scenario = Scenario(fleet=FleetTable(district_sizes=SIZES), attacks=(Attack(kind="flip_pooled"),))
    arguments = (create_adversary(scenario, fleet), 1, settings, state.publication, fleet, INDEXES, honest)
    expected = craft_round_attack(*arguments)
    features = {
        index: fleet.unlabelled[index] if fleet.unlabelled_counts[index] else fleet.train[index].features
        for index in expected.sensor_indexes.tolist()
    }
    monkeypatch.setattr(fleet_data, "generate_waveforms", None)
    assert np.array_equal(craft_round_attack(*arguments, site_features=features).expected, expected.expected)
