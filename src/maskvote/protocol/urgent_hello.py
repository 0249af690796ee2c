"""The tags with which a sensor asks for a session ahead of a flood, or of the others for an urgent report."""

import hmac

TAG_SIZE_BYTES = 4


def compute_urgency_tag(pair_key: bytes) -> bytes:
    """It can be replayed, so a gateway honors it only a few times per session."""
    return hmac.digest(pair_key, b"maskvote urgent hello 1", "sha256")[:TAG_SIZE_BYTES]


def compute_retry_tag(pair_key: bytes) -> bytes:
    """For a gateway that has failed to answer. It is limited like the urgency tag."""
    return hmac.digest(pair_key, b"maskvote retry hello 1", "sha256")[:TAG_SIZE_BYTES]
