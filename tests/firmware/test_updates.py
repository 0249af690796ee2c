"""The C sensor stores only certified and newer models."""

import pytest
from msgspec.structs import replace

from maskvote.protocol.releases import Release
from maskvote.protocol.review_messages import Teacher
from maskvote.protocol.sensor_messages import Section
from maskvote.protocol.updates import encode_key_set
from tests.firmware.board import Status, create_network
from tests.firmware.layers import (
    HeldNumbers,
    Layers,
    ModelKind,
    UpdateResult,
    encode_release,
    encode_sounds,
    encode_teacher,
    encode_version,
    start_layers,
)
from tests.sensor.radio_harness import CLOUD_KEYS, create_key_set

MODEL_IDS = b"", b"a" * 32, b"a" * 31 + b"b"


def commit_all_sections(network, model_id=b""):
    network.commit_round(model_id=model_id)
    number, publication = network.version.number, network.version.publication
    return (
        encode_version(network)
        | encode_release(network, Release(number, publication, model_id=model_id))
        | encode_teacher(network, Teacher(number, publication, model_id))
        | encode_sounds(network, number, model_id)
    )


def test_each_signer_pair_is_accepted_and_survives_a_restart():
    sensor = start_layers(network := create_network())
    for number in (1, 2, 3):
        assert sensor.apply_sections(commit_all_sections(network)) is UpdateResult.ACCEPTED
        sensor.start()
        assert sensor.get_numbers() == HeldNumbers(0, *[number] * 5)
        for kind in (ModelKind.VERSION, ModelKind.RELEASE, ModelKind.TEACHER):
            assert sensor.load_levels(kind) == network.version.publication.levels


def enroll_with_model(network, model_id):
    genesis = replace(network.enrollment.genesis, model_id=model_id)
    network.enrollment = replace(network.enrollment, genesis=genesis)


@pytest.mark.parametrize("own_model_id", MODEL_IDS[:2], ids=["first", "later"])
def test_only_signatures_for_the_own_model_are_accepted(own_model_id):
    enroll_with_model(network := create_network(), own_model_id)
    for model_id in MODEL_IDS:
        expected = UpdateResult.ACCEPTED if model_id == own_model_id else UpdateResult.UNCERTIFIED
        sensor = start_layers(network)
        for kind, data in commit_all_sections(network, model_id).items():
            result = sensor.apply_sections({kind: data})
            assert result is expected, f"{kind=}, {model_id=}"


def test_the_flash_of_another_model_is_refused():
    flash = start_layers(network := create_network()).flash
    enroll_with_model(network, MODEL_IDS[1])
    assert Layers(network, flash=flash).start() is Status.FOREIGN_STATE


def test_no_changed_byte_is_accepted_or_stored():
    sensor = start_layers(network := create_network())
    for kind, data in commit_all_sections(network).items():
        stored = bytes(sensor.flash.data)
        for index in {
            0,
            1,
            65,
            *range(128, min(145, len(data))),
            *range(145, len(data), 301),
            len(data) - 65,
            len(data) - 1,
        }:
            changed = data[:index] + bytes([data[index] ^ 0x41]) + data[index + 1 :]
            assert sensor.apply_sections({kind: changed}) is not UpdateResult.ACCEPTED
        assert sensor.flash.data == stored
        sensor.start()
        assert sensor.apply_sections({kind: data}) is UpdateResult.ACCEPTED


def test_only_a_teacher_may_go_backward():
    sensor = start_layers(network := create_network())
    old, new = commit_all_sections(network), commit_all_sections(network)
    sensor.apply_sections(new)
    for kind in (Section.VERSION, Section.RELEASE):
        assert sensor.apply_sections({kind: old[kind]}) is UpdateResult.OLD
        assert sensor.apply_sections({kind: new[kind]}) is UpdateResult.OLD
    sensor.apply_sections(
        encode_sounds(network, 1) | encode_teacher(network, Teacher(1, network.version.publication))
    )
    assert sensor.get_numbers() == HeldNumbers(0, 2, 2, 2, teacher=1, sounds=2)
    network.commit_round(is_training=False)
    sensor.apply_sections(encode_version(network))
    sensor.start()
    assert sensor.get_numbers().teacher == 0


def test_a_key_set_needs_the_root_key_and_revokes_the_earlier_one():
    sensor = start_layers(network := create_network())
    network.key_set = create_key_set(3)
    sections = commit_all_sections(network)
    forged = {Section.KEY_SET: encode_key_set(create_key_set(3, root_key=CLOUD_KEYS[0]))}
    assert (
        sensor.apply_sections(sections)
        is sensor.apply_sections(sections | forged)
        is UpdateResult.UNCERTIFIED
    )
    assert (
        sensor.apply_sections(sections | {Section.KEY_SET: encode_key_set(network.key_set)})
        is UpdateResult.ACCEPTED
    )
    sensor.start()
    network.key_set = create_key_set(0)
    sections = commit_all_sections(network)
    assert sensor.apply_sections(sections) is UpdateResult.UNCERTIFIED
    assert (
        sensor.apply_sections(sections | {Section.KEY_SET: encode_key_set(network.key_set)})
        is UpdateResult.OLD
    )


def test_a_failed_delta_asks_for_the_version_without_a_base():
    sensor = start_layers(network := create_network())
    old, held = commit_all_sections(network), commit_all_sections(network)
    sensor.apply_sections(held)
    network.commit_round()
    wrong_base = network.version.publication.levels
    assert sensor.apply_sections(encode_version(network, wrong_base)) is not UpdateResult.ACCEPTED
    assert (sensor.get_numbers().version, sensor.get_numbers().base) == (2, 0)
    assert sensor.apply_sections({Section.VERSION: old[Section.VERSION]}) is UpdateResult.OLD
    assert sensor.apply_sections({Section.VERSION: held[Section.VERSION]}) is UpdateResult.ACCEPTED
    assert sensor.get_numbers().base == 2


@pytest.mark.parametrize("kind", [Section.VERSION, Section.RELEASE])
def test_a_lost_model_is_fetched_again_but_no_earlier_one(kind):
    sensor = start_layers(network := create_network())
    old, new = commit_all_sections(network), commit_all_sections(network)
    sensor.apply_sections(new)
    sensor.save_record(kind.name.lower(), b"")
    sensor.start()
    assert sensor.apply_sections({kind: old[kind]}) is UpdateResult.OLD
    assert sensor.apply_sections({kind: new[kind]}) is UpdateResult.ACCEPTED
