"""Radio bytes of a baseline's messages on maskvote's sensor link (docs/reference/protocol.md).

The sizes include both directions, the IP and UDP headers, CoAP and OSCORE, for a 2-byte sensor ID.
"""

import math

MAX_DATAGRAM_BYTES = 1024
SESSION_BYTES = 143  # the hello, the challenge and the first request's ID context
# (request, reply): a fetch without an update, an empty vote, and the cheapest further exchange of a transfer
FETCH_BYTES, VOTE_BYTES, EXTRA_BLOCK_BYTES = (69, 68), (73, 63), (69, 68)
CERTIFICATE_BYTES = 139  # the update's header and two signatures
BLOCK_SIZE_BYTES = 992


def _compute_transfer_bytes(exchange_bytes, upload_bytes, download_bytes, loss_rate):
    """An exchange is repeated until both of its datagrams arrive; a lost request has no reply."""
    extra_count = max(0, math.ceil((upload_bytes + download_bytes) / BLOCK_SIZE_BYTES) - 1)
    request_bytes = exchange_bytes[0] + extra_count * EXTRA_BLOCK_BYTES[0] + upload_bytes
    reply_bytes = exchange_bytes[1] + extra_count * EXTRA_BLOCK_BYTES[1] + download_bytes
    return request_bytes / (1 - loss_rate) ** 2 + reply_bytes / (1 - loss_rate)


def compute_round_bytes(download_bytes: float | None, upload_bytes: float, loss_rate: float = 0.0) -> float:
    """Return the cost of one fetch and one vote; `download_bytes` is None if the sensor holds the version."""
    update_bytes = 0 if download_bytes is None else CERTIFICATE_BYTES + download_bytes
    fetch_bytes = _compute_transfer_bytes(FETCH_BYTES, 0, update_bytes, loss_rate)
    return fetch_bytes + _compute_transfer_bytes(VOTE_BYTES, upload_bytes, 0, loss_rate)
