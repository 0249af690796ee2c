"""Test vectors of the sensor link: the production client talks to the production server with fixed keys."""

import hashlib
from collections import Counter
from collections.abc import Callable
from itertools import count
from types import SimpleNamespace
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from maskvote.gateway.duty_cycle import DutyCycleLimiter
from maskvote.gateway.rollout import AdmissionControl
from maskvote.gateway.sensor_service import SensorService
from maskvote.gateway.sensor_updates import Update, UpdateCache
from maskvote.model.mask import round_to_release
from maskvote.model.model_file import Model
from maskvote.protocol import coap, keys, label_pages, oscore, releases, reports, versions
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.cohorts import UNLIMITED_RADIO
from maskvote.protocol.field_messages import LabelValue
from maskvote.protocol.label_pages import Boundary
from maskvote.protocol.registry import ClusterParameters
from maskvote.protocol.reports import Batch, BatchSource, Stamp
from maskvote.protocol.varints import encode_varint
from maskvote.protocol.votes import Outcome, VoteStatus
from maskvote.sensor.client import GatewayClient, Progress

SENSOR_INDEX, GATEWAY_INDEX, EPOCH = 300, 2, 1
_DEADLINE_S, _ROUND_PERIOD_S, _REMAINING_S = 1_800_000_000, 600.0, 450.0
_DATAGRAM_LIMITS_BYTES = (1024, 96)
_BATCH = Batch(
    BatchSource.FILE_TIMES,
    Stamp(6, 18_560),
    Stamp(7, 19_999),
    3,
    1_799_990_000,
    1_799_997_200,
    150,
    2,
    clock_minutes=30_000_000,
)
_REPORT = reports.Report(
    b"jid", Stamp(7, 20_000), 0, 5, (_BATCH,), reports.HeldToken(b"old!", Stamp(6, 18_561))
)


def _derive_bytes(label: str, size_bytes: int = 32) -> bytes:
    """Return public, fixed bytes that stand in for a secret or for randomness."""
    return hashlib.shake_128(f"maskvote test vector {label}".encode()).digest(size_bytes)


def _create_byte_source(label: str) -> Callable[[int], bytes]:
    counter = count()
    return lambda size_bytes: _derive_bytes(f"{label} {next(counter)}", size_bytes)


def _certify_version(
    model: Model,
) -> tuple[keys.TrustAnchor, versions.CertifiedVersion, releases.CertifiedRelease]:
    root_key, *cloud_keys = (
        Ed25519PrivateKey.from_private_bytes(_derive_bytes(f"key {i}")) for i in range(4)
    )
    cluster_id = _derive_bytes("cluster", keys.CLUSTER_ID_SIZE_BYTES)
    first, second, third = (key.public_key().public_bytes_raw() for key in cloud_keys)
    key_set = keys.sign_key_set(root_key, cluster_id, 1, (first, second, third))
    number, levels = max(1, model.version), round_to_release(model.settings, model.publication.levels)
    version = versions.Version(
        number, EPOCH, _DEADLINE_S, model.publication, True, max_sleep_s=1200, invites_everyone=True
    )
    release = releases.Release(number, replace(model.publication, levels=levels), model.novelty)

    def sign_content(content: bytes) -> versions.Certificate:
        return versions.Certificate(1, (0, 2), (cloud_keys[0].sign(content), cloud_keys[2].sign(content)))

    return (
        keys.TrustAnchor(cluster_id, root_key.public_key().public_bytes_raw()),
        versions.CertifiedVersion(
            version, sign_content(versions.get_signed_content(cluster_id, version)), key_set
        ),
        releases.CertifiedRelease(
            release, sign_content(releases.get_signed_release_content(cluster_id, release)), key_set
        ),
    )


def _build_label_page(cluster_id: bytes) -> bytes:
    boundaries = Boundary(0, 0, LabelValue.NO_LEAK), Boundary(4, 3600, LabelValue.LEAK), Boundary(6, 0)
    page = label_pages.LabelPage(7, 90, 5, boundaries)
    checksum = label_pages.compute_batch_checksum(_BATCH)
    content = label_pages.get_signed_page_content(
        cluster_id, SENSOR_INDEX, _REPORT.journal_id, checksum, page
    )
    signature = Ed25519PrivateKey.from_private_bytes(_derive_bytes("key 1")).sign(content)
    return label_pages.encode_label_page(replace(page, signature=signature))


class _FixedReplies(UpdateCache):
    """Invites the sensor, and sends it models, a clock reading, a receipt, a token and labels."""

    def build_fetch_reply(self, sensor_index: int, request: messages.FetchRequest) -> tuple[bytes, Update]:
        sections = self.build_model_sections(request, True, True) | {
            messages.Section.CLOCK: messages.encode_clock_reading(messages.ClockReading(b"boot", 86400)),
            messages.Section.RECEIPT: reports.encode_receipt(reports.Receipt(is_saved=True)),
            messages.Section.TOKEN: b"new!",
            messages.Section.LABEL_PAGE: _build_label_page(
                _derive_bytes("cluster", keys.CLUSTER_ID_SIZE_BYTES)
            ),
        }
        reply = messages.FetchReply(
            Outcome.COUNTED,
            messages.Participation.VOTE_NEEDED,
            _ROUND_PERIOD_S,
            _REMAINING_S,
            660.5,
            sections=sections,
        )
        return messages.encode_fetch_reply(reply), Update(messages.encode_sections(sections))


def _create_gateway_state(
    model: Model, certified: versions.CertifiedVersion, release: releases.CertifiedRelease, pair_key: bytes
) -> Any:
    """Return what SensorService reads of a gateway. Its version 0 has the same levels as `certified`."""
    host = SimpleNamespace(
        counters=Counter(),
        get_random_bytes=_create_byte_source("gateway"),
        call_after_sync=lambda callback: callback(),
        duration_clock=SimpleNamespace(get_time_s=lambda: 0.0),
    )
    duty_cycle = DutyCycleLimiter(host.duration_clock.get_time_s)
    duty_cycle.set_radio(UNLIMITED_RADIO)
    return SimpleNamespace(
        host=host,
        duty_cycle=duty_cycle,
        admission=AdmissionControl(duty_cycle),
        challenges=SimpleNamespace(
            send_challenge=lambda sensor_index, evidence, send_reply: send_reply(evidence.value),
            record_session=lambda *_: None,
            pop_challenge_count=lambda sensor_index: 0,
        ),
        radio_meter=SimpleNamespace(get_hourly_bytes=lambda sensor_index: 0),
        generation=0,
        broadcast_windows=None,
        districts=SimpleNamespace(sensor_districts={}),
        is_serving=True,
        is_stale=False,
        is_revoked=lambda sensor_index: False,
        certified=certified,
        release=release,
        vote_size_bytes=model.settings.vote_size_bytes,
        parameters=ClusterParameters(model.settings, _ROUND_PERIOD_S),
        get_pair_key=lambda sensor_index: pair_key,
        get_levels=lambda version_number: model.publication.levels,
        get_encoded_delta=lambda version_number: None,
        record_radio_use=lambda *_: None,
        submit_vote=lambda *arguments: arguments[-1](VoteStatus.SAVED),
    )


def _record_session(
    gateway: Any, secret: bytes, vote: messages.Vote, max_datagram_bytes: int
) -> dict[str, Any]:
    replies: list[bytes] = []
    exchanges: list[dict[str, Any]] = []
    service = SensorService(
        gateway, max_datagram_bytes, lambda data, address: replies.append(data), _FixedReplies(gateway)
    )
    client = GatewayClient(
        SENSOR_INDEX, secret, GATEWAY_INDEX, 0, max_datagram_bytes, _create_byte_source("sensor")
    )

    def decrypt_datagram(data: bytes, is_reply: bool) -> bytes | None:
        pair_key = gateway.get_pair_key(SENSOR_INDEX)
        context = messages.derive_context(pair_key, client.id_context, SENSOR_INDEX, is_sensor=is_reply)
        partial_iv = oscore.encode_integer(client.sequence_number)
        return context.decrypt(partial_iv, coap.decode_datagram(data).message.payload)

    def run_operation(name: str) -> object:
        result: object = Progress.CONTINUE
        while result is Progress.CONTINUE:
            request = client.build_datagram()
            service.handle_datagram(request, None)
            exchanges.append({"operation": "hello", "request": request, "reply": replies[-1]})
            if client.has_session:
                exchanges[-1]["operation"] = name
                exchanges[-1]["request_plaintext"] = decrypt_datagram(request, is_reply=False)
                exchanges[-1]["reply_plaintext"] = decrypt_datagram(replies[-1], is_reply=True)
            result = client.handle_datagram(replies[-1])
        return result

    fetch_request = messages.FetchRequest(
        0,
        specification=messages.get_specification_prefix(gateway.parameters.settings),
        sections={
            messages.RequestSection.REPORT: reports.encode_report(
                _REPORT, reports.derive_report_key(secret), 0
            )
        },
    )
    client.start_fetch(fetch_request)
    fetch_reply = run_operation("fetch")
    client.start_vote(vote)
    vote_status = run_operation("vote")
    if vote_status is not VoteStatus.SAVED:
        raise RuntimeError(f"the recorded vote has status {vote_status}, expected {VoteStatus.SAVED}")
    return {
        "max_datagram_bytes": max_datagram_bytes,
        "id_context": client.id_context,
        "fetch_request": fetch_request,
        "fetch_reply": fetch_reply,
        "exchanges": exchanges,
    }


def build_protocol_vectors(model: Model) -> dict[str, Any]:
    """Return keys, a certified version and release, and whole sessions without and with block transfer."""
    anchor, certified, release = _certify_version(model)
    secret = _derive_bytes("sensor secret")
    pair_key = keys.derive_pair_key(secret, GATEWAY_INDEX, 0)
    version, version_hash = certified.version, versions.compute_version_hash(certified.version)
    payload = _derive_bytes("vote", model.settings.vote_size_bytes)
    vote = messages.Vote(version.number + 1, version_hash[: messages.HASH_PREFIX_SIZE_BYTES], EPOCH, payload)
    return {
        "sensor_index": SENSOR_INDEX,
        "gateway_index": GATEWAY_INDEX,
        "gateway_generation": 0,
        "sensor_secret": secret,
        "pair_key": pair_key,
        "report_key": reports.derive_report_key(secret),
        "report": _REPORT,
        "anchor": anchor,
        "certified_version": certified,
        "version_hash": version_hash,
        "signed_content": versions.get_signed_content(anchor.cluster_id, version),
        "certified_release": release,
        "signed_release_content": releases.get_signed_release_content(anchor.cluster_id, release.release),
        "vote": vote,
        "varints": [
            {"value": value, "encoded": encode_varint(value)} for value in (0, 127, 128, 300, 2**32 - 1)
        ],
        "sessions": [
            _record_session(
                _create_gateway_state(model, certified, release, pair_key), secret, vote, limit_bytes
            )
            for limit_bytes in _DATAGRAM_LIMITS_BYTES
        ],
    }
