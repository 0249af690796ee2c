"""Decides whether a sensor's first fetch is served without a challenge (journal/early-fetch.md).

Nothing shows that such an *early fetch* is fresh. A gateway therefore serves one only if it has no contact
with that sensor, and records the contact, so that every replay gets a challenge. A gateway with a lost or old
disk, or one that was killed before it stored the contact, would serve one replay per sensor, so the fetch
must also have no effect that outlasts it:

- It has no report, declared vote, device status or unanswered airtime, and abstains from no round.
- Its contact loses the cloud's merge against any other, except a later early fetch.
- It starts a download or a broadcast window only within a release's deadline, which plans them anyway.
"""

from msgspec.structs import replace

from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol import coap
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.report_backhaul import EARLY_FETCH_CURSOR
from maskvote.protocol.sensor_messages import RequestSection

_READ_ONLY_SECTIONS = {
    RequestSection.TOKEN_REQUEST,
    RequestSection.REVIEW_INPUTS,
    RequestSection.REPLY_LIMIT,
    RequestSection.CAPABILITIES,
    RequestSection.SIGNAL,
}


def admit_early_fetch(intake: VoteIntake, sensor_index: int, plaintext: bytes) -> bytes | None:
    """Return the plaintext to serve, whose cursor marks its contact, or None if it needs a challenge."""
    try:
        request = coap.decode_message(plaintext[0], plaintext, 1)
        fetch = messages.decode_fetch_request(request.payload)
    except ValueError:
        return None
    is_read_only = (
        request.code == coap.POST
        and not request.options
        and not (fetch.is_query or fetch.acknowledged_round or fetch.unlogged_round or fetch.label_cursor)
        and fetch.sections.keys() <= _READ_ONLY_SECTIONS
    )
    if not (is_read_only and _is_idle_sensor(intake, sensor_index)):
        return None
    payload = messages.encode_fetch_request(replace(fetch, label_cursor=EARLY_FETCH_CURSOR))
    return coap.encode_message(coap.Message(coap.POST, {}, payload))


def _is_idle_sensor(intake: VoteIntake, sensor_index: int) -> bool:
    """Whether the sensor is due nothing but its next wake, and a release that is being rolled out."""
    if not intake.is_serving or intake.is_stale or intake.is_revoked(sensor_index):
        return False
    if (
        not intake.reports.contacts.has_cloud_time
    ):  # The cloud would ignore a correction of the contact's date.
        return False
    is_rollout_over = intake.release and intake.host.duration_clock.get_time_s() > intake.admission.deadline_s
    label_page = intake.reports.find_label_page(sensor_index, 0, intake.certified.key_set.generation)
    return not (is_rollout_over or intake.is_invited(sensor_index) or label_page)
