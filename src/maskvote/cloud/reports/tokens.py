"""Time tokens: the low bits of a Unix minute and a truncated HMAC of it, which no gateway can predict.

A token has 12 bits of its minute and 20 of an HMAC, and can be dated for 34 days. Each cloud node derives its
token key from its node key, and its peers store a copy. The same keys prove a report's arrival, so that a
gateway can replay it with its first time, and cannot claim an earlier one.
"""

import hmac

from maskvote.protocol.keys import derive_key
from maskvote.protocol.report_backhaul import (
    ARRIVAL_PROOF_SIZE_BYTES,
    MAX_CLOCK_DIFFERENCE_S,
    ForwardedReport,
)
from maskvote.protocol.reports import TOKEN_SIZE_BYTES
from maskvote.runtime.credentials import Credentials
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import scan_intact_rows

TOKEN_KEY_TABLE = "token_keys"
MINUTE_MODULUS = 2**12  # The HMAC has the other 20 bits.
MAX_TOKEN_AGE_MINUTES = 12 * MINUTE_MODULUS  # 34 days


class TokenKeys:
    """A node's key derives from its node key, so it survives the loss of a disk. Its peers store a copy."""

    def __init__(self, host: Host, credentials: Credentials) -> None:
        self._store = host.store
        migrate_table(host.store, TOKEN_KEY_TABLE)
        self.own_key = derive_key(credentials.signing_key.private_bytes_raw(), b"maskvote token 1", 0, 0)
        self._keys = dict(scan_intact_rows(host.store, TOKEN_KEY_TABLE)[0]) | {
            credentials.index: self.own_key
        }

    def set_key(self, cloud_index: int, key: bytes) -> None:
        if self._keys.get(cloud_index) != key:
            self._keys[cloud_index] = key
            self.write_row(cloud_index)

    def write_row(self, cloud_index: int) -> None:
        self._store.delete(TOKEN_KEY_TABLE, cloud_index, cloud_index + 1)
        if cloud_index in self._keys:
            self._store.put(TOKEN_KEY_TABLE, cloud_index, self._keys[cloud_index])

    def create_token(self, time_s: int) -> bytes:
        return _compute_token(self.own_key, time_s // 60)

    def find_token_time_s(self, token: bytes, now_s: int) -> int | None:
        """Return the start of the minute in which any cloud node issued `token`."""
        latest = (now_s + MAX_CLOCK_DIFFERENCE_S) // 60
        latest -= (latest - int.from_bytes(token)) % MINUTE_MODULUS
        for minute in range(latest, max(latest - MAX_TOKEN_AGE_MINUTES, -1), -MINUTE_MODULUS):
            if any(hmac.compare_digest(token, _compute_token(key, minute)) for key in self._keys.values()):
                return 60 * minute
        return None

    def find_future_time_s(self, token: bytes, now_s: int) -> int | None:
        """For a token without a past minute, search the next 34 days."""
        return self.find_token_time_s(token, now_s + 60 * MAX_TOKEN_AGE_MINUTES)

    def create_arrival_proof(self, report: ForwardedReport, arrival_s: int) -> bytes:
        return _compute_arrival_proof(self.own_key, report, arrival_s)

    def is_arrival_proven(self, report: ForwardedReport) -> bool:
        return bool(report.arrival_proof) and any(
            hmac.compare_digest(report.arrival_proof, _compute_arrival_proof(key, report, report.arrival_s))
            for key in self._keys.values()
        )


def _compute_arrival_proof(key: bytes, report: ForwardedReport, arrival_s: int) -> bytes:
    """The message is longer than a token's, so neither can stand for the other."""
    message = arrival_s.to_bytes(4) + report.sensor.to_bytes(4) + report.data
    return hmac.digest(key, message, "sha256")[:ARRIVAL_PROOF_SIZE_BYTES]


def _compute_token(key: bytes, minute: int) -> bytes:
    tag = int.from_bytes(hmac.digest(key, minute.to_bytes(4), "sha256")[:TOKEN_SIZE_BYTES])
    return (tag - tag % MINUTE_MODULUS + minute % MINUTE_MODULUS).to_bytes(TOKEN_SIZE_BYTES)
