"""Time tokens: the low bits of a Unix minute and a truncated HMAC of it, which no gateway can predict.

A token has 12 bits of its minute and 20 of an HMAC, and can be dated for 34 days. Each cloud node derives its
token key from its node key, and its peers store a copy. The same keys prove a report's arrival, so that a
gateway can replay it with its first time, and cannot claim an earlier one.

A replaced key may be stolen. It still dates the tokens of the minutes before its replacement, which gateways
have seen anyway, but proves no arrival.
"""

import hmac
from functools import lru_cache
from typing import NamedTuple

import msgspec

from maskvote.protocol.keys import CLOUD_NODE_COUNT, derive_key
from maskvote.protocol.report_backhaul import (
    ARRIVAL_PROOF_SIZE_BYTES,
    MAX_CLOCK_DIFFERENCE_S,
    ForwardedReport,
    TokenKey,
    limit_time_s,
)
from maskvote.protocol.reports import TOKEN_SIZE_BYTES
from maskvote.runtime.credentials import Credentials
from maskvote.runtime.host import Host
from maskvote.runtime.migrations import migrate_table
from maskvote.runtime.store import scan_intact_rows

TOKEN_KEY_TABLE = "token_keys"
MINUTE_MODULUS = 2**12  # The HMAC has the other 20 bits.
MAX_TOKEN_AGE_MINUTES = 12 * MINUTE_MODULUS  # 34 days
REPLACED_KEYS_ROW = CLOUD_NODE_COUNT  # Each lower row has the key of that cloud node.
MAX_REPLACED_KEY_COUNT = 2 * CLOUD_NODE_COUNT


class TokenKeys:
    """A node's key derives from its node key, so it survives the loss of a disk. Its peers store a copy."""

    def __init__(self, host: Host, credentials: Credentials) -> None:
        self._store = host.store
        migrate_table(host.store, TOKEN_KEY_TABLE)
        self.own_key = derive_key(credentials.signing_key.private_bytes_raw(), b"maskvote token 1", 0, 0)
        rows = dict(scan_intact_rows(host.store, TOKEN_KEY_TABLE)[0])
        data = rows.pop(REPLACED_KEYS_ROW, None)
        self._replacement_times_s = msgspec.msgpack.decode(data, type=dict[bytes, int]) if data else {}
        self._keys = rows | {credentials.index: self.own_key}

    def create_message(self) -> TokenKey:
        return TokenKey(self.own_key, self._replacement_times_s)

    def add_peer_keys(self, cloud_index: int, message: TokenKey, now_s: int) -> bool:
        """Return whether that peer has replaced its key. Its empty disk then lacks the previous one."""
        previous_key, added_times_s = self._keys.get(cloud_index), list(message.replacement_times_s.items())
        is_replaced = previous_key not in (None, message.key)
        if previous_key is not None and is_replaced:
            added_times_s.append((previous_key, limit_time_s(now_s)))
        if previous_key != message.key:
            self._keys[cloud_index] = message.key
            self.write_row(cloud_index)
        times_s = dict(self._replacement_times_s)
        for key, time_s in added_times_s:
            times_s[key] = min(time_s, times_s.get(key, time_s))
        times_s = dict(sorted(times_s.items(), key=lambda item: item[::-1])[-MAX_REPLACED_KEY_COUNT:])
        if times_s != self._replacement_times_s:
            self._replacement_times_s = times_s
            self.write_row(REPLACED_KEYS_ROW)
        return is_replaced

    def write_row(self, row: int) -> None:
        self._store.delete(TOKEN_KEY_TABLE, row, row + 1)
        if row == REPLACED_KEYS_ROW:
            self._store.put(TOKEN_KEY_TABLE, row, msgspec.msgpack.encode(self._replacement_times_s))
        elif row in self._keys:
            self._store.put(TOKEN_KEY_TABLE, row, self._keys[row])

    def create_token(self, time_s: int) -> bytes:
        return _compute_token(self.own_key, time_s // 60)

    def get_key_set(self) -> "TokenKeySet":
        return TokenKeySet(self.own_key, tuple(self._keys.values()), self._replacement_times_s)


class TokenKeySet(NamedTuple):
    """`keys` are the current ones of all cloud nodes, and `replacement_times_s` is by replaced key."""

    own_key: bytes
    keys: tuple[bytes, ...]
    replacement_times_s: dict[bytes, int]

    def find_token_time_s(self, token: bytes, now_s: int) -> int | None:
        """Return the start of the minute in which any cloud node issued `token`."""
        latest = (now_s + MAX_CLOCK_DIFFERENCE_S) // 60
        latest -= (latest - int.from_bytes(token)) % MINUTE_MODULUS
        for minute in range(latest, max(latest - MAX_TOKEN_AGE_MINUTES, -1), -MINUTE_MODULUS):
            min_time_s = 60 * minute - MAX_CLOCK_DIFFERENCE_S
            replaced_keys = (key for key, time_s in self.replacement_times_s.items() if time_s >= min_time_s)
            keys = *self.keys, *replaced_keys
            if any(hmac.compare_digest(token, _compute_token(key, minute)) for key in keys):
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
            for key in self.keys
        )


def _compute_arrival_proof(key: bytes, report: ForwardedReport, arrival_s: int) -> bytes:
    """The message is longer than a token's, so neither can stand for the other."""
    message = arrival_s.to_bytes(4) + report.sensor.to_bytes(4) + report.data
    return hmac.digest(key, message, "sha256")[:ARRIVAL_PROOF_SIZE_BYTES]


@lru_cache(2**16)
def _compute_token(key: bytes, minute: int) -> bytes:
    tag = int.from_bytes(hmac.digest(key, minute.to_bytes(4), "sha256")[:TOKEN_SIZE_BYTES])
    return (tag - tag % MINUTE_MODULUS + minute % MINUTE_MODULUS).to_bytes(TOKEN_SIZE_BYTES)
