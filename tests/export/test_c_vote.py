"""The vote of the C export: against the vectors of each stage, and on a running cluster."""

import contextlib
import hashlib
import socket
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from maskvote.export.vectors import build_test_vectors
from maskvote.model.clips import LabelledClips
from maskvote.model.features import extract_features
from maskvote.model.model_file import load_model
from maskvote.model.settings import TINY_NETWORK
from maskvote.protocol.config import read_toml, split_address
from maskvote.protocol.sensor_messages import (
    HASH_PREFIX_SIZE_BYTES,
    FetchRequest,
    Participation,
    Vote,
    VoteStatus,
)
from maskvote.protocol.versions import Version, compute_version_hash
from maskvote.sensor.client import GatewayClient, Progress
from maskvote.training.pretraining import create_pretrained_settings
from tests.export.runners import INVALID_CLIPS, OK, TOO_FEW_CLIPS, Firmware, fix_whitening
from tests.provisioning import running_cluster
from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.recordings.clip_files import create_model, generate_samples

NETWORKS = {
    "one_bit": {"width": 32, "sample_rates_hz": (6000,)},
    "stored_three_bit": {"mask_bits_per_weight": 3, "feature_version": 1},
    "tiny": TINY_NETWORK,
}
FIXED_NETWORKS = NETWORKS | {"self_trained": {"recipe": "self_training"}}


@pytest.fixture(scope="module", params=FIXED_NETWORKS)
def firmware(request, tmp_path_factory):
    firmware = Firmware(
        fix_whitening(create_model(**FIXED_NETWORKS[request.param])), tmp_path_factory.mktemp("c")
    )
    firmware.vectors = build_test_vectors(firmware.model)
    return firmware


def parse_floats(text):
    return np.frombuffer(bytes.fromhex(text), "<f4")


def list_arguments(vectors, case):
    return {
        **{name: bytes.fromhex(vectors[name]) for name in ("levels", "shared_clips")},
        **{name: case[name] for name in ("step", "round_number", "sensor_index")},
        "features": parse_floats(case["features"]).reshape(len(case["is_leak"]), -1),
        "labels": case["is_leak"],
    }


def test_each_stage_reproduces_its_vector(firmware):
    vectors = firmware.vectors["training"]
    for case in vectors["cases"]:
        vote = firmware.compute_vote(**list_arguments(vectors, case))
        assert vote.status == OK
        for stage in ("logits", "gradient", "expected_vote"):
            expected = parse_floats(case[stage])
            assert np.abs(getattr(vote, stage) - expected).max() < 1e-3 * np.abs(expected).max()
        differences = int.from_bytes(vote.payload) ^ int(case["payload"], 16)
        assert differences.bit_count() <= 1  # a value within rounding of its threshold


def test_payloads_are_exact(firmware):
    vectors = firmware.vectors["votes"]
    expected = np.frombuffer(bytes.fromhex(vectors["expected_vote_times_64_int8"]), np.int8) / np.float32(64)
    for case in vectors["cases"]:
        assert (
            firmware.encode_vote(expected, case["round_number"], case["sensor_index"]).hex()
            == case["payload"]
        )


def test_unusable_inputs_give_no_vote(firmware):
    arguments = list_arguments(firmware.vectors["training"], firmware.vectors["training"]["cases"][1])
    shared, features = arguments["shared_clips"], arguments["features"]
    for expected, changes in (
        (TOO_FEW_CLIPS, {"features": features[:1], "labels": [True]}),
        (INVALID_CLIPS, {"features": features * np.nan}),
        (INVALID_CLIPS, {"shared_clips": b""}),
        (INVALID_CLIPS, {"shared_clips": shared[:-1]}),
        (INVALID_CLIPS, {"shared_clips": shared[:8] + b"\xff" * 4 + shared[12:]}),
        (INVALID_CLIPS, {"shared_clips": shared[:4] + b"\x09" + shared[5:]}),
    ):
        assert firmware.compute_vote(**arguments | changes).status == expected


def read_enrollment(path):
    """Parse the file as docs/reference/export.md specifies it."""
    data = path.read_bytes()
    assert data[:9] == b"MVENROLL\x01" and hashlib.sha256(data[:-32]).digest() == data[-32:]
    return msgspec.msgpack.decode(data[9:-32])


def exchange_datagrams(client, address):
    """Return the reply to the client's request, or None after a timeout."""
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket, contextlib.suppress(TimeoutError):
        udp_socket.connect(split_address(address))
        udp_socket.settimeout(5)
        for _ in range(20):
            udp_socket.send(client.build_datagram())
            if not isinstance(result := client.handle_datagram(udp_socket.recv(2048)), Progress):
                return result
    return None


def submit_vote(config, vote):
    gateway = config["gateways"][0]
    client = GatewayClient(config["sensor_index"], bytes.fromhex(config["secret"]), gateway["index"])

    def is_vote_acknowledged():
        client.start_fetch(FetchRequest(0))
        reply = exchange_datagrams(client, gateway["address"])
        if reply is not None and reply.participation is Participation.VOTE_NEEDED:
            client.start_vote(vote)
            return exchange_datagrams(client, gateway["address"]) in (VoteStatus.RECEIVED, VoteStatus.SAVED)
        return False

    wait_until(is_vote_acknowledged, "an acknowledgment")


def test_votes_computed_in_c_count_on_a_running_cluster(tmp_path, monkeypatch):
    labels = np.arange(40) % 2 == 1
    waveforms = [generate_samples(seed, 8000, 0.6, is_leak) for seed, is_leak in enumerate(labels)]
    trusted = LabelledClips(extract_features(waveforms, 8000), labels)
    # A large step makes the votes visible in the levels of version 1.
    settings = create_pretrained_settings(trusted, 1, 5, width=8, pretraining_step_count=0, learning_rate=1.0)
    monkeypatch.setattr(running_cluster, "create_trusted_clips", lambda: trusted)
    monkeypatch.setattr(running_cluster, "create_settings", lambda *_, **__: settings)
    cluster = RunningCluster(tmp_path / "cluster")
    firmware = Firmware(load_model(cluster.directory / "model.maskvote"), tmp_path)
    enrollment = read_enrollment(cluster.directory / "sensors" / "enrollment.bin")
    version = enrollment["genesis"]["publication"]
    configs, votes = {path.stem: read_toml(path) for path in cluster.directory.glob("sensors/*.toml")}, {}
    for name, config in configs.items():
        index = config["sensor_index"]
        clips = [generate_samples([index, row], 8000, 0.6, labels[row]) for row in range(12)]
        features = [firmware.extract_features(samples)[1] for samples in clips]
        votes[name] = firmware.compute_vote(
            version["levels"], version["step"], features, labels[:12], enrollment["shared_clips"], 1, index
        )
    # The first votes could close the round without the others, so one sensor of each district votes, at once.
    voters = ["s0-0", "s1-0", "s2-0"]
    genesis = msgspec.convert(enrollment["genesis"], Version)
    prefix = compute_version_hash(genesis)[:HASH_PREFIX_SIZE_BYTES]
    with cluster, ThreadPoolExecutor() as pool:
        list(
            pool.map(
                lambda name: submit_vote(configs[name], Vote(1, prefix, genesis.epoch, votes[name].payload)),
                voters,
            )
        )
        wait_until(lambda: cluster.list_versions()[-1]["version"] == 1, "version 1")
        for name in voters:
            assert [row["outcome"] for row in cluster.run_json("votes", name)["votes"]] == ["counted"]
        cluster.run("download", tmp_path / "1.maskvote", "--version", 1)
    levels = load_model(tmp_path / "1.maskvote").publication.levels
    changes = np.subtract(list(levels), list(version["levels"]))[settings.voted_indexes]
    assert np.corrcoef(changes, sum(votes[name].expected_vote for name in voters))[0, 1] > 0.3


@pytest.mark.parametrize("network", NETWORKS)
def test_vote_on_a_later_version_matches_in_a_cluster_without_fixed_whitening(tmp_path, network):
    model = create_model(**NETWORKS[network])
    model = msgspec.structs.replace(
        model, settings=msgspec.structs.replace(model.settings, initial_levels=b"")
    )
    publication = create_model(seed=4, **NETWORKS[network]).publication
    vectors = build_test_vectors(msgspec.structs.replace(model, publication=publication))["training"]
    vote = Firmware(model, tmp_path).compute_vote(**list_arguments(vectors, vectors["cases"][0]))
    expected = parse_floats(vectors["cases"][0]["expected_vote"])
    assert np.abs(vote.expected_vote - expected).max() < 1e-3 * np.abs(expected).max()
