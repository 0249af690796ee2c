"""Fuzz target for the sections of review rounds."""

from contextlib import suppress

from maskvote.protocol import review_messages as messages
from maskvote.protocol.versions import Certificate
from tests.fuzz.target import Target
from tests.protocol.test_updates import SETTINGS, draw_levels
from tests.sensor.radio_harness import ANCHOR, Publication, create_key_set

KEY_SET = create_key_set(0)
*BASES, LEVELS = draw_levels(0)


def check_review_sections(data):
    """No seed has a valid signature, so no input may pass as signed."""
    for decode, encode in (
        (messages.decode_round_kind, messages.encode_round_kind),
        (messages.decode_held_inputs, messages.encode_held_inputs),
        (messages.decode_shared_clips, messages.encode_shared_clips),
    ):
        try:
            value = decode(data)
        except ValueError:
            continue
        assert decode(encode(value)) == value
        assert not (
            isinstance(value, messages.SharedClips) and messages.are_clips_signed(ANCHOR, value, KEY_SET)
        )
    with suppress(ValueError):
        certified = messages.decode_teacher(data, SETTINGS, tuple(BASES), KEY_SET)
        assert len(certified.teacher.publication.levels) == len(LEVELS)
        assert not messages.is_teacher_certified(ANCHOR, certified, KEY_SET)


def build_seeds():
    teacher = messages.Teacher(7, Publication(LEVELS, 7, 0.5))
    certified = messages.CertifiedTeacher(teacher, Certificate(0, (0, 1), (bytes(64), bytes(64))))
    return [
        messages.encode_teacher(certified, SETTINGS, tuple(BASES)),
        messages.encode_round_kind(messages.RoundKind(300, True)),
        messages.encode_held_inputs(messages.HeldInputs(300, 9, True)),
        messages.encode_shared_clips(messages.SharedClips(9, b"clips", 1, bytes(64))),
    ]


TARGETS = {"review_sections": Target(check_review_sections, build_seeds, 512)}
