"""The tag with which a sensor asks for a session ahead of the others, to send an urgent report."""

import hmac

TAG_SIZE_BYTES = 4


def compute_urgency_tag(pair_key: bytes) -> bytes:
    """It can be replayed, so a gateway honors it only a few times per session."""
    return hmac.digest(pair_key, b"maskvote urgent hello 1", "sha256")[:TAG_SIZE_BYTES]
