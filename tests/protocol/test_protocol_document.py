"""protocol.md is complete and current: its example client works, and its vectors match the code.

After a deliberate format change, rewrite the vectors: python -m tests.protocol.test_protocol_document
"""

import asyncio
import re
import runpy
from pathlib import Path

import aiocoap
import pytest
from msgspec.structs import replace

from maskvote.model.mask import Publication
from maskvote.protocol import coap, label_pages, oscore, reports, updates
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.keys import derive_pair_key
from maskvote.protocol.releases import Release
from maskvote.protocol.versions import Version, compute_version_hash
from maskvote.protocol.votes import Outcome, VoteStatus
from maskvote.sensor.client import GatewayClient, Progress
from tests.sensor.radio_harness import (
    ANCHOR,
    CLOUD_KEYS,
    SETTINGS,
    RadioNetwork,
    certify_release,
    certify_version,
    create_key_set,
    get_secret,
    serve_udp,
)

DOCUMENT = Path(__file__).parents[2] / "docs" / "reference" / "protocol.md"
EXAMPLE_CLIENT = Path(__file__).parents[2] / "examples" / "aiocoap_sensor.py"


def read_code_block(language):
    (block,) = re.findall(f"```{language}\n(.*?)```", DOCUMENT.read_text(), re.DOTALL)
    return block


@pytest.mark.parametrize("max_datagram_bytes", [1024, 222, 80])
def test_stock_aiocoap_client_fetches_a_mask_and_votes(max_datagram_bytes, tmp_path):
    example = runpy.run_path(str(EXAMPLE_CLIENT))
    network = RadioNetwork(301, max_datagram_bytes, settings=replace(SETTINGS, voted_layers=()))
    base_levels, vote = network.version.publication.levels, network.create_payload()
    network.run_rounds(3, epoch=200)

    async def run_client():
        async with serve_udp(network) as ports:
            keys = network.key_set.public_keys
            arguments = (0, 300, get_secret(300), ANCHOR.cluster_id, keys, base_levels, vote, tmp_path)
            return await asyncio.wait_for(
                example["fetch_and_vote"](f"coap://127.0.0.1:{ports[0]}", *arguments), 60
            )

    assert asyncio.run(run_client()) == (network.version.publication.levels, aiocoap.CREATED)
    assert network.list_event_values("vote_stored", "payload") == [vote, vote]


class EightWeights:
    """The part of TrainingSettings that the codecs read: a voted layer of 6 weights, and one of 2."""

    layer_sizes, weight_count, vote_bit_count, voted_indexes = (6, 2), 8, 6, range(6)


def compute_vectors():
    secret, key_set = bytes(range(32)), create_key_set(0)
    base_levels, levels = bytes([0, 1, 3, 4, 4, 5, 6, 7]), bytes([0, 1, 2, 4, 5, 5, 6, 7])
    version = Version(5, 2, 1_800_000_000, Publication(levels, 5, 0.25), True, 1200, True)
    release = Release(5, Publication(bytes([0, 0, 7, 0, 7, 7, 7, 7]), 5, 0.25))
    settings = EightWeights()
    update = updates.encode_version(certify_version(version, key_set), settings, (None, base_levels))
    fetch_reply = messages.FetchReply(
        Outcome.COUNTED,
        messages.Participation.VOTE_NEEDED,
        600,
        450,
        660.5,
        sections={messages.Section.VERSION: update},
    )
    start, end = reports.Stamp(6, 18_560), reports.Stamp(7, 20_000)
    batch = reports.Batch(
        reports.BatchSource.FILE_TIMES,
        start,
        end,
        3,
        1_799_990_000,
        1_799_997_200,
        150,
        2,
        clock_minutes=30_000_000,
    )
    report = reports.Report(b"jid", end, 5, 5, (batch,), reports.HeldToken(b"time", start))
    page, checksum = (
        label_pages.LabelPage(7, 90, 5, ((0, 0, 1), (4, 3600, 2), (6, 0, 0))),
        label_pages.compute_batch_checksum(batch),
    )
    signed = label_pages.get_signed_page_content(ANCHOR.cluster_id, 300, report.journal_id, checksum, page)
    vote = messages.Vote(6, compute_version_hash(version)[:2], 2, b"\xa5")
    pair_key, challenge = derive_pair_key(secret, 7, 1), messages.Challenge(b"\x11" * 8, 1024, 1)
    client = GatewayClient(300, secret, 7, get_random_bytes=lambda size: b"\x22" * size)

    def answer_request(message, expected):
        if client.has_session:
            context = messages.derive_context(pair_key, client.id_context, 300, is_sensor=False)
            ciphertext = context.encrypt(
                oscore.encode_integer(client.sequence_number), coap.encode_message(message)
            )
            message = coap.Message(coap.CHANGED, {coap.OSCORE: b""}, ciphertext)
        data = coap.encode_datagram(coap.NON_CONFIRMABLE, client.message_id, b"", message)
        assert client.handle_datagram(data) == expected
        return data

    client.start_fetch(messages.FetchRequest(4, 5))
    datagrams = {"hello": client.build_datagram()}
    hello_reply = coap.Message(coap.CONTENT, {}, messages.encode_challenge(challenge))
    datagrams["challenge"] = answer_request(hello_reply, Progress.CONTINUE)
    datagrams["fetch"] = client.build_datagram()
    content = coap.Message(coap.CONTENT, {}, messages.encode_fetch_reply(fetch_reply))
    datagrams["fetch_reply"] = answer_request(content, fetch_reply)
    client.start_vote(vote)
    datagrams["vote"] = client.build_datagram()
    datagrams["vote_reply"] = answer_request(coap.Message(coap.CREATED), VoteStatus.SAVED)
    return {
        "secret": secret,
        "cluster_id": ANCHOR.cluster_id,
        **{f"cloud_key_{index}": key for index, key in enumerate(key_set.public_keys)},
        "master_secret": pair_key,
        "id_context": client.id_context,
        "held_levels": base_levels,
        "new_levels": levels,
        "version_hash": compute_version_hash(version),
        "release_levels": release.publication.levels,
        "release_section": updates.encode_release(
            certify_release(release, key_set), settings, (None, levels)
        ),
        "report_section": reports.encode_report(report, reports.derive_report_key(secret), 0),
        "labels_section": label_pages.encode_label_page(replace(page, signature=CLOUD_KEYS[0].sign(signed))),
        "fetch_payload": messages.encode_fetch_request(messages.FetchRequest(4, 5)),
        "fetch_reply_payload": content.payload,
        "vote_payload": messages.encode_vote_request(vote),
        **datagrams,
    }


def format_vectors():
    lines = []
    for name, value in compute_vectors().items():
        for offset in range(0, len(value), 40):
            lines.append(f"{'' if offset else name:20} {value[offset : offset + 40].hex()}\n")
    return "".join(lines)


def test_vectors_match_the_code():
    assert read_code_block("text") == format_vectors()


if __name__ == "__main__":
    DOCUMENT.write_text(DOCUMENT.read_text().replace(read_code_block("text"), format_vectors()))
