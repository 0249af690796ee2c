"""Gives challenges their priority, so that a flood which names a sensor cannot take that sensor's (P10).

Per sensor and session, each of these gets MAX_PRIORITY_CHALLENGE_COUNT challenges ahead of a flood:

- any datagram, since a first hello proves nothing;
- a hello with the retry tag, or a request under the keys of the last session, also one of an earlier boot;
- a hello with the urgency tag.

The last two can be replayed, so they are limited too.
"""

import hmac
from collections import Counter
from collections.abc import Callable
from enum import Enum

from maskvote.gateway import storage
from maskvote.gateway.duty_cycle import Priority
from maskvote.protocol import oscore
from maskvote.protocol.sensor_messages import derive_context
from maskvote.protocol.urgent_hello import compute_retry_tag, compute_urgency_tag
from maskvote.runtime.host import Host

MAX_PRIORITY_CHALLENGE_COUNT = 4


class Evidence(Enum):
    """What a datagram that gets a challenge shows about its author. The value is the challenge's priority."""

    NONE = Priority.CHALLENGE
    AUTHENTIC = Priority.AUTHENTIC_CHALLENGE
    URGENT = Priority.REPORT


class ChallengePriorities:
    """A stored ID context only verifies requests. No reply uses its keys, so none repeats a nonce."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._id_contexts = storage.load_rows(host, storage.SESSION_TABLE, bytes)[0]  # by sensor
        # By sensor, since its last session began. Each challenge counts under the evidence that it used.
        self._counts: dict[Evidence, Counter[int]] = {evidence: Counter() for evidence in Evidence}

    def record_session(self, sensor_index: int, id_context: bytes) -> None:
        self._id_contexts[sensor_index] = id_context
        self.write_row(sensor_index)

    def write_row(self, sensor_index: int) -> None:
        storage.save_row(self._host, storage.SESSION_TABLE, self._id_contexts.get(sensor_index), sensor_index)

    def pop_challenge_count(self, sensor_index: int) -> int:
        """Return how many challenges were sent for that sensor, and renew its priority."""
        return sum(counts.pop(sensor_index, 0) for counts in self._counts.values())

    def verify_request(
        self, sensor_index: int, pair_key: bytes, option: oscore.RequestOption, ciphertext: bytes
    ) -> Evidence:
        id_context = option.kid_context or self._id_contexts.get(sensor_index)
        if id_context is None:
            return Evidence.NONE
        context = derive_context(pair_key, id_context, sensor_index, is_sensor=False)
        return Evidence.AUTHENTIC if context.decrypt(option.partial_iv, ciphertext) else Evidence.NONE

    def send_challenge(
        self, sensor_index: int, evidence: Evidence, send_reply: Callable[[Priority], bool]
    ) -> None:
        """`send_reply` returns whether the duty cycle allowed it."""
        if self._counts[evidence][sensor_index] >= MAX_PRIORITY_CHALLENGE_COUNT:
            evidence = Evidence.NONE
        has_priority = self._counts[evidence][sensor_index] < MAX_PRIORITY_CHALLENGE_COUNT
        if send_reply(evidence.value if has_priority else Priority.UNTRUSTED):
            self._counts[evidence][sensor_index] += 1


def verify_hello_tag(pair_key: bytes, tag: bytes | None) -> Evidence:
    if tag is None:
        return Evidence.NONE
    if hmac.compare_digest(tag, compute_urgency_tag(pair_key)):
        return Evidence.URGENT
    return Evidence.AUTHENTIC if hmac.compare_digest(tag, compute_retry_tag(pair_key)) else Evidence.NONE
