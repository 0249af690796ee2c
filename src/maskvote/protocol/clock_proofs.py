"""A cloud node's monotonic clock, authenticated for one sensor and one nonce (docs/reference/protocol.md).

It lets a sensor without a real-time clock count its time without power, which no gateway alone may tell it.
"""

import hmac

from maskvote.protocol.sensor_messages import ClockReading, decode_clock_reading, encode_clock_reading

NONCE_SIZE_BYTES, MAC_SIZE_BYTES, MAX_PROOF_SIZE_BYTES = 8, 8, 17


def encode_clock_proof(reading: ClockReading, report_key: bytes, nonce: bytes) -> bytes:
    content = encode_clock_reading(reading)
    return content + _compute_mac(report_key, nonce + content)


def verify_clock_proof(data: bytes, report_key: bytes, nonce: bytes) -> ClockReading:
    """Raise ValueError unless a cloud node has read its clock after it received `nonce`."""
    content, mac = data[:-MAC_SIZE_BYTES], data[-MAC_SIZE_BYTES:]
    if not hmac.compare_digest(mac, _compute_mac(report_key, nonce + content)):
        raise ValueError(f"the MAC {mac.hex()!r} of the clock proof is invalid for nonce {nonce.hex()}")
    return decode_clock_reading(content)


def _compute_mac(report_key: bytes, content: bytes) -> bytes:
    """A gateway can choose the nonce, so proofs have another key than reports."""
    key = hmac.digest(report_key, b"maskvote clock 1", "sha256")
    return hmac.digest(key, content, "sha256")[:MAC_SIZE_BYTES]
