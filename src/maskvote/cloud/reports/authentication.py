"""Turns an upload's reports into a block of a segment: a pure function, which a worker can compute."""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import msgspec

from maskvote.cloud.reports.night_previews import NightPreview, build_preview
from maskvote.cloud.reports.records import AdmittedReport
from maskvote.cloud.reports.segment_blocks import Block, Lane, build_block
from maskvote.cloud.reports.tokens import TokenKeySet
from maskvote.field.night_calendar import load_calendar
from maskvote.protocol.report_backhaul import MAX_CLOCK_DIFFERENCE_S, MAX_TIME_S, ForwardedReport
from maskvote.protocol.reports import REPORT_KEY_SIZE_BYTES, verify_report


class Arrival(NamedTuple):
    """When an upload came. With `is_confirmed`, a second clock has agreed since it did."""

    lane: Lane
    time_s: int
    is_confirmed: bool


class KeyedUpload(msgspec.Struct, frozen=True, array_like=True):
    """`keys` has the report key of each of `reports`, and `are_keys_replaced` a byte for each."""

    arrival: Arrival
    reports: list[ForwardedReport]
    keys: bytes
    are_keys_replaced: bytes


class Authentication(NamedTuple):
    """`arrival_proofs` are those of an UploadReceipt."""

    block: Block
    invalid_count: int
    arrival_proofs: dict[int, bytes]
    preview: NightPreview | None


_decode_uploads = msgspec.msgpack.Decoder(list[KeyedUpload]).decode


def authenticate_encoded_uploads(
    data: bytes, token_keys: TokenKeySet, time_zone: str | None
) -> list[Authentication]:
    """MessagePack takes a tenth of the time of pickle for these."""
    return authenticate_uploads(_decode_uploads(data), token_keys, time_zone)


def authenticate_uploads(
    uploads: Sequence[KeyedUpload], token_keys: TokenKeySet, time_zone: str | None = None
) -> list[Authentication]:
    """With `time_zone`, it previews their nights, which only a backlog needs."""
    return [_authenticate_upload(upload, token_keys, time_zone) for upload in uploads]


def _authenticate_upload(
    upload: KeyedUpload, token_keys: TokenKeySet, time_zone: str | None
) -> Authentication:
    (lane, time_s, is_confirmed), admitted_reports, proofs = upload.arrival, [], {}

    @cache
    def date_token(token: bytes) -> tuple[int | None, int]:
        """No report arrives before its token. A time that says so would backdate all earlier stamps."""
        token_s = token_keys.find_token_time_s(token, time_s)
        issued_s = token_s or token_keys.find_future_time_s(token, time_s) or 0
        return token_s, issued_s - MAX_CLOCK_DIFFERENCE_S

    for index, forwarded in enumerate(upload.reports):
        key = upload.keys[index * REPORT_KEY_SIZE_BYTES : (index + 1) * REPORT_KEY_SIZE_BYTES]
        try:
            report = verify_report(forwarded.data, forwarded.held_release, key)
        except ValueError:
            continue
        token_s, min_arrival_s = (None, 0) if report.token is None else date_token(report.token.value)
        is_proven = forwarded.arrival_s >= min_arrival_s and token_keys.is_arrival_proven(forwarded)
        admitted = AdmittedReport(
            forwarded,
            arrival_s=time_s + 1,
            token_s=token_s,
            is_verified=True,
            is_confirmed=is_confirmed and time_s >= min_arrival_s,
            is_key_replaced=bool(upload.are_keys_replaced[index]),
            proven_s=min(forwarded.arrival_s + 1, MAX_TIME_S) if is_proven else 0,
        )
        admitted_reports.append((admitted, report))
        if is_confirmed and not forwarded.arrival_proof:
            proofs[forwarded.sequence] = token_keys.create_arrival_proof(forwarded, time_s)
    invalid_count = len(upload.reports) - len(admitted_reports)
    preview = None if time_zone is None else build_preview(admitted_reports, load_calendar(time_zone))
    return Authentication(build_block(admitted_reports, lane), invalid_count, proofs, preview)
