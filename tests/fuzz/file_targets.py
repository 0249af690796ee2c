"""Fuzz targets for files. Each must load or raise InputError.

A checksum would stop nearly every input, so those targets mutate the body and recompute it.
"""

import io
import tarfile
import tempfile
import zlib
from contextlib import suppress
from dataclasses import replace
from functools import cache
from pathlib import Path

import msgspec
import numpy as np
import soundfile

from maskvote.cloud.api.backup import BACKUP_FORMAT, Backup
from maskvote.consensus.backup import decode_snapshot
from maskvote.consensus.genesis import read_genesis
from maskvote.errors import InputError
from maskvote.file_format import DIGEST_SIZE_BYTES
from maskvote.model.assessment import assess_clips
from maskvote.model.clips import LabelledClips, decode_clips, encode_clips
from maskvote.model.features import FEATURE_COUNT, analyze_waveforms
from maskvote.model.model_file import MODEL_FORMAT, StoredModel, load_model
from maskvote.model.settings import TINY_NETWORK
from maskvote.model.specification import get_specification
from maskvote.protocol.config import CloudConfig, GatewayConfig, load_config, split_address
from maskvote.provisioning import fleet_files
from maskvote.provisioning.deployment import build_districts
from maskvote.recordings import manifests, tables
from maskvote.recordings.audio import load_clip_features
from maskvote.recordings.label_files import read_label_file
from maskvote.sensor import stamp_files
from maskvote.sensor.boot_clock import read_boot_id
from maskvote.sensor.config import ENROLLMENT_FORMAT, SensorConfig, load_enrollment
from maskvote.simulation.deterministic.deployment import ANCHOR, create_deployment
from maskvote.simulation.history import files, records
from maskvote.simulation.history.loading import load_history
from maskvote.simulation.scenario_file import read_scenario, resolve_scenario
from tests.fuzz.backhaul_targets import create_unchecked_cluster
from tests.fuzz.mutation import encode_examples, mutate_msgpack
from tests.fuzz.target import Target
from tests.recordings.clip_files import HEADER, create_model, generate_samples
from tests.recordings.test_decoding import ID3V1_TAG, LIST_CHUNK, encode_samples
from tests.upgrade.conftest import ARCHIVE_FILES

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
SECRET = "5e" * 32
NODE_KEYS = f"""format = 1
cluster_id = "{"0" * 32}"
bind_address = "a:1"
cloud_addresses = ["a:1", "b:2", "[::1]:3"]
state_directory = "state"
"""
CONFIG_SEEDS = (
    NODE_KEYS + 'radio_bind_address = "a:2"\nmax_datagram_bytes = 64\n',
    NODE_KEYS + 'api_bind_address = "a:2"\nhedge_delay_s = 0.5\n',
    f'sensor_index = 1\nsecret = "{SECRET}"\n[[gateways]]\nindex = 0\naddress = "a:1"\n',
)
MUTATION_SEEDS = [b"", bytes(range(4)), bytes(range(7, 15))]


@cache
def get_scratch_directory():
    return tempfile.TemporaryDirectory()


def write_file(name, data):
    path = Path(get_scratch_directory().name, name)
    path.write_bytes(data)
    return path


def list_mutated_files(file_format, body, data):
    """Return `data` itself, and a file with a valid checksum in which `data` has mutated `body`."""
    return data, file_format.encode_body(msgspec.Raw(mutate_msgpack(msgspec.msgpack.encode(body), data)))


def check_table(data):
    with suppress(InputError):
        manifest = manifests.read_manifest(write_file("table.csv", data), ["sensor_id", "label"], ["split"])
        table = manifest.table
        assert all(len(cells) == len(table) for cells in table.columns.values())
        tables.write_table(io.StringIO(), ["id"], zip(table.columns["sensor_id"]))
        table.require_unique("sensor_id", tables.sort_naturally(table.parse_identifiers("sensor_id")))
        manifests.parse_labels(table)
        manifests.load_manifest_features(manifest)


def build_table_seeds():
    text = f'Title\r\n{HEADER}\r\n"a,é.wav",s1,d1,leak,train\r\n\r\nb\\c.wav,7.0,d2,No Leak,test\r\n'
    return [text.replace(",", separator).encode() for separator in ",;\t"]


def check_audio(data):
    with suppress(InputError):
        assert np.isfinite(load_clip_features(write_file("clip", data))).all()


def build_audio_seeds():
    seeds, samples = [], generate_samples(0, 2000, 0.1)
    for container, subtype in (("WAV", "PCM_16"), ("WAVEX", "FLOAT"), ("RF64", "PCM_24"), ("FLAC", "PCM_16")):
        file = io.BytesIO()
        soundfile.write(file, np.stack([samples, -samples], 1), 2000, subtype, format=container)
        seeds += [
            file.getvalue() + trailer for trailer in (b"", LIST_CHUNK, ID3V1_TAG, file.getvalue()[-300:])
        ]
    for container, subtype in (("WAV", "IMA_ADPCM"), ("W64", None), ("AIFF", None), ("AU", None)):
        seeds.append(bytes(encode_samples(container, subtype, generate_samples(0, 8000, 0.06))))
    return seeds


@cache
def get_model():
    return create_model(**TINY_NETWORK)


@cache
def read_first_format_model():
    """Return the body of the model file that release 0.1.0 wrote."""
    with tarfile.open(ARCHIVE_FILES[0]) as archive:
        data = archive.extractfile("model.maskvote").read()
    return msgspec.Raw(data[len(MODEL_FORMAT.magic) + 1 : -DIGEST_SIZE_BYTES])


def check_model(data):
    stored = StoredModel(get_specification(get_model().settings), get_model())
    _, first_format = list_mutated_files(replace(MODEL_FORMAT, version=1), read_first_format_model(), data)
    for content in (*list_mutated_files(MODEL_FORMAT, stored, data), first_format):
        with suppress(InputError):
            model = load_model(write_file("model", content))
            analysis = analyze_waveforms([generate_samples(0)], 8000, model.settings.scaling.feature_version)
            assert np.isfinite(assess_clips(model, analysis).scores).all()


def check_enrollment(data):
    for content in list_mutated_files(
        ENROLLMENT_FORMAT, create_deployment(3, (0, 1, 2), 2.0).enrollment, data
    ):
        with suppress(InputError):
            load_enrollment(write_file("enrollment.bin", content))


def check_fleet_files(data):
    path = write_file("fleet.csv", data)
    with suppress(InputError):
        districts = build_districts(fleet_files.read_fleet_file(path))
        assert all(district.primary != district.standby for district in districts)
    with suppress(InputError):
        clouds, gateways = fleet_files.read_nodes_file(path, 1)
        assert all(0 < split_address(node.address)[1] < 2**16 for node in (*clouds, *gateways))


def build_fleet_seeds():
    names = ("cloud-0", "cloud-1", "Cloud 2", "gateway-0")
    rows = [f"{name},host-{index}:1,[::1]:{index + 1},\n" for index, name in enumerate(names)]
    fleet = b"sensor_id,district_id,primary_gateway,standby_gateway\na,d1,0,1\nb,d2,gateway-1,\nc,D2,1.0,0\n"
    return [fleet, "".join(["node,address,client_address,bind_address\n", *rows]).encode()]


def check_label_file(data):
    with suppress(InputError):
        rows = read_label_file(write_file("labels.csv", b"sensor_id;start;end;label\n" + data), 100)
        assert all(
            0 <= start_s < end_s < 2**32 for start_s, end_s in zip(rows.starts_s, rows.ends_s, strict=True)
        )


LABEL_SEEDS = [
    b"a;1970-01-01;2105-12-31T23:59:59.5-23:00;leak\nb;2.3.2031 14:30;14. 3. 2031;unknown",
    b"a;3/14/31 2:30 PM;Mon, March 17th, 2031;no leak\nb;47909,5;1931299200000;leak",
]


def check_clips(data):
    with suppress(InputError):
        assert encode_clips(decode_clips(data)) == data


def build_clip_seeds():
    return [encode_clips(LabelledClips(np.ones((1, FEATURE_COUNT), np.float32), np.array([True])))]


def check_genesis(data):
    genesis = create_deployment(3, (0, 1, 2), 2.0).genesis
    for content in (data, mutate_msgpack(genesis, data)):
        with suppress(InputError):
            assert read_genesis(ANCHOR, content) == read_genesis(ANCHOR, genesis)


@cache
def export_log():
    cluster = create_unchecked_cluster()
    cluster.boot_machines()
    cluster.scheduler.run_for(5.0)
    return b"".join(cluster.find_leader().node.log.export_snapshot())


def check_backup(data):
    backup = Backup(ANCHOR.cluster_id, 1.0, 2, b"a", b"b", b"c")
    for content in list_mutated_files(BACKUP_FORMAT, backup, data):
        with suppress(InputError):
            BACKUP_FORMAT.decode_body(content, "backup")
    with suppress(InputError):
        assert (
            decode_snapshot(mutate_msgpack(export_log(), data)).snapshot.head
            in decode_snapshot(export_log()).entries
        )


def check_history(data):
    for frame in (data, files.FRAME_HEADER.pack(len(data), zlib.crc32(data)) + data):
        with suppress(InputError):
            write_file("gateway-0.0.votes", files.FILE_MAGIC + data)
            load_history(write_file("cloud-0.0.records", files.FILE_MAGIC + frame).parent)


def check_config(data):
    path = write_file("node.toml", data)
    for config_type in (GatewayConfig, CloudConfig, SensorConfig):
        try:
            config = load_config(path, config_type)
        except InputError as error:
            assert f"'{SECRET}'" not in str(error)
            continue
        for value in msgspec.structs.astuple(config):
            if isinstance(value, Path):
                assert "\0" not in str(value)


def check_stamp(data):
    """A stamp has at most one meaning, and an import stamp with a hash survives its encoding."""
    imported, time_s = stamp_files.parse_import_stamp(data), stamp_files.parse_capture_time_s(data)
    is_capture = stamp_files.is_capture_stamp(data)
    assert not (imported and is_capture) and (is_capture or time_s is None)
    if imported and imported.file_hash:
        assert stamp_files.parse_import_stamp(imported.encode()) == imported
    assert (stamp_files.compute_capture_age_s(data, 100.0) or 0) <= 100


def build_stamp_seeds():
    imported = b"import alarms\n" + b"0f" * 32 + b"\n1900000000\n"
    return [imported, b"2031-03-02T02:15:00+01:00\n", read_boot_id() + b"\n12.50 40.00\n"]


def check_scenario(data):
    with suppress(InputError):
        resolve_scenario(read_scenario(write_file("scenario.toml", data), None))


def build_scenario_seeds():
    paths = sorted(SCENARIO_DIRECTORY.rglob("*.toml"))
    return [path.read_bytes() for path in paths[::6] if path.stat().st_size < 1024]


TARGETS = {
    "table": Target(check_table, build_table_seeds, 512),
    "audio": Target(check_audio, build_audio_seeds),
    "model": Target(check_model, lambda: MUTATION_SEEDS, 16),
    "enrollment": Target(check_enrollment, lambda: MUTATION_SEEDS, 16),
    "fleet_files": Target(check_fleet_files, build_fleet_seeds, 512),
    "label_file": Target(check_label_file, lambda: LABEL_SEEDS, 256),
    "clips": Target(check_clips, build_clip_seeds),
    "genesis": Target(check_genesis, lambda: MUTATION_SEEDS, 16),
    "backup": Target(check_backup, lambda: MUTATION_SEEDS, 16),
    "history": Target(check_history, lambda: encode_examples(records.AnyRecord), 1024),
    "config": Target(check_config, lambda: [text.encode() for text in CONFIG_SEEDS]),
    "stamp": Target(check_stamp, build_stamp_seeds, stamp_files.MAX_STAMP_SIZE_BYTES),
    "scenario": Target(check_scenario, build_scenario_seeds, 1024),
}
