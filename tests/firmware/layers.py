"""The C sensor's link, models, clips and votes, without its wake logic."""

import ctypes
from enum import IntEnum
from functools import cache
from typing import NamedTuple

import numpy as np

from maskvote.export.provisioning_image import CODES_PER_FEATURE_UNIT
from maskvote.model.clips import decode_clips
from maskvote.protocol import review_messages, updates
from maskvote.protocol.sensor_messages import Section, decode_vote_request, encode_sections
from maskvote.training.shared_sounds import select_shared_sounds
from tests.firmware.board import CSensor, Status, create_network, create_span
from tests.recordings.clip_files import generate_samples, generate_trusted_clips
from tests.sensor.radio_harness import ANCHOR, CLOUD_KEYS, certify_release, certify_version, sign_content

UpdateResult = IntEnum("UpdateResult", "ACCEPTED MALFORMED OLD UNCERTIFIED", start=0)
ModelKind = IntEnum("ModelKind", "VERSION RELEASE TEACHER GENESIS", start=0)


class HeldNumbers(NamedTuple):
    key_generation: int = 0
    version: int = 0
    base: int = 0
    release: int = 0
    teacher: int = 0
    sounds: int = 0


class StoredClip(NamedTuple):
    serial: int
    batch_number: int
    label: int


class Layers(CSensor):
    def start(self, function_name="probe_start_layers"):
        return super().start(function_name)

    def _record_event(self, name, first_value, second_value):
        self.events.append((name.decode(), first_value, second_value))

    def get_numbers(self):
        numbers = np.zeros(len(HeldNumbers._fields), np.uint32)
        self.call("probe_get_numbers", numbers.ctypes)
        return HeldNumbers(*numbers.tolist())

    def load_levels(self, kind):
        levels = ctypes.create_string_buffer(self.network.parameters.settings.weight_count)
        self.call("probe_load_levels", kind, levels)
        return levels.raw

    def save_record(self, name, content):
        return self.call("probe_save_record", name.encode(), create_span(content))

    def load_record(self, name):
        buffer = ctypes.create_string_buffer(2**14)
        return buffer[: self.call("probe_load_record", name.encode(), buffer, len(buffer))]

    def apply_sections(self, sections):
        return UpdateResult(self.call("probe_apply_sections", create_span(encode_sections(sections))))

    def run_fetch(self, slot=0, resumes_download=False):
        return self.call("probe_run_fetch", slot, resumes_download)

    def add_clip(self, features, label=0, batch_number=0):
        self.call("probe_add_clip", np.ascontiguousarray(features).ctypes, int(label), batch_number)

    def list_clips(self):
        rows = np.zeros((256, len(StoredClip._fields)), np.uint32)
        return [StoredClip(*row) for row in rows[: self.call("probe_list_clips", rows.ctypes)].tolist()]

    def compute_vote(self):
        """Return (the Vote, or None; the expected vote)."""
        settings = self.network.parameters.settings
        upload = ctypes.create_string_buffer(settings.vote_size_bytes + 14)
        expected_vote = np.zeros(settings.vote_bit_count, np.float32)
        size_bytes = self.call("probe_compute_vote", upload, expected_vote.ctypes)
        return decode_vote_request(upload.raw[:size_bytes]) if size_bytes else None, expected_vote


def start_layers(network=None, **options):
    sensor = Layers(network or create_network(), **options)
    assert sensor.start() is Status.OK
    return sensor


def generate_pcm16(seed, duration_s):
    return np.rint(32768 * generate_samples(seed, 8000, duration_s)).clip(-32768, 32767).astype(np.int16)


def round_features(features):
    return np.rint(features * CODES_PER_FEATURE_UNIT) / np.float32(CODES_PER_FEATURE_UNIT)


@cache
def get_site_features(feature_version=2):
    """Return features that the clip store holds exactly."""
    return round_features(generate_trusted_clips((8000,), feature_version).features)


def encode_version(network, base=None):
    bases = network.enrollment.genesis.publication.levels, base
    certified = certify_version(network.version, network.key_set)
    return {Section.VERSION: updates.encode_version(certified, network.parameters.settings, bases)}


def encode_release(network, release, base=None):
    bases = network.enrollment.genesis.publication.levels, base
    certified = certify_release(release, network.key_set)
    return {Section.RELEASE: updates.encode_release(certified, network.parameters.settings, bases)}


def encode_teacher(network, teacher):
    """The sensor must hold the network's version."""
    content = review_messages.get_signed_teacher_content(ANCHOR.cluster_id, teacher)
    certified = review_messages.CertifiedTeacher(
        teacher, sign_content(content, teacher.number, network.key_set)
    )
    bases = network.enrollment.genesis.publication.levels, network.version.publication.levels
    return {Section.TEACHER: review_messages.encode_teacher(certified, network.parameters.settings, bases)}


def select_sounds(network, group):
    clips = decode_clips(network.enrollment.shared_clips)
    return select_shared_sounds(network.parameters.settings.scaling, clips, group)


def encode_sounds(network, number, model_id=b""):
    sounds, signing_key = select_sounds(network, number), CLOUD_KEYS[network.key_set.generation + 1]
    content = review_messages.get_signed_clips_content(ANCHOR.cluster_id, number, sounds, model_id)
    signature = signing_key.sign(content)
    shared = review_messages.SharedClips(number, sounds, 1, signature)
    return {Section.SHARED_CLIPS: review_messages.encode_shared_clips(shared)}
