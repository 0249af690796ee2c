"""Node identities, the cloud's signing keys and the derivation of sensor keys."""

import hmac
import math
import re
import struct
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Literal

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import NameOID

CLOUD_NODE_COUNT = 3
CLUSTER_ID_SIZE_BYTES = 16
FLEET_SECRET_SIZE_BYTES = 32
PAIR_KEY_SIZE_BYTES = 16
SIGNATURE_SIZE_BYTES = 64
ROOT_NAME_PREFIX = "maskvote root "  # The cluster's ID follows.

Role = Literal["cloud", "gateway"]

_PROVISIONAL = x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, "provisional")


def get_cloud_name(index: int) -> str:
    return f"cloud-{index}"


def get_gateway_name(index: int) -> str:
    return f"gateway-{index}"


@lru_cache(maxsize=2**14)  # above the largest number of nodes
def parse_node_name(name: str) -> tuple[Role, int]:
    """Return (role, index) for a name such as "gateway-7"."""
    match = re.fullmatch(r"(cloud|gateway)-(0|[1-9][0-9]{0,5})", name)
    if match is None:
        raise ValueError(f"node name {name!r} is not of the form cloud-N or gateway-N")
    return ("cloud" if match[1] == "cloud" else "gateway"), int(match[2])


@dataclass(frozen=True)
class Identity:
    """The subject and raw public key of a TLS certificate. Each new key of a name has the next `generation`.

    A provisional certificate was issued before the command that enrolls its key, which may never commit.
    `expiry_s` is in Unix time. Only the operator API and its clients refuse a certificate after it.
    """

    name: str
    generation: int
    public_key: bytes = b""
    is_provisional: bool = False
    expiry_s: float = field(default=math.inf, compare=False)

    def build_subject(self) -> x509.Name:
        attributes = [
            x509.NameAttribute(NameOID.COMMON_NAME, self.name),
            x509.NameAttribute(NameOID.SERIAL_NUMBER, str(self.generation)),
        ]
        return x509.Name([*attributes, _PROVISIONAL] if self.is_provisional else attributes)

    def is_listed(self, generation: int, public_key: bytes) -> bool:
        """Whether a record of the log names this key. Those of `init` and release 0.1.0 have no
        public_key."""
        return self.generation == generation and (
            self.public_key == public_key if public_key else not self.is_provisional
        )

    def is_enrolled_after(self, generation: int) -> bool:
        """Whether the root key attests that the log has enrolled this key since it listed `generation`."""
        return self.generation > generation and not self.is_provisional


def read_identity(certificate: x509.Certificate) -> Identity:
    """Raise ValueError unless it has an Ed25519 key, one common name and one numeric serial number."""
    (name,) = certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    (generation,) = certificate.subject.get_attributes_for_oid(NameOID.SERIAL_NUMBER)
    is_provisional = _PROVISIONAL in certificate.subject
    public_key, expiry_s = read_public_key(certificate), certificate.not_valid_after_utc.timestamp()
    return Identity(str(name.value), int(generation.value), public_key, is_provisional, expiry_s)


def read_public_key(certificate: x509.Certificate) -> bytes:
    if not isinstance(public_key := certificate.public_key(), Ed25519PublicKey):
        raise ValueError("the certificate's key is not an Ed25519 key")
    return public_key.public_bytes_raw()


def is_signature_valid(public_key: bytes, signature: bytes, content: bytes) -> bool:
    """Check an Ed25519 signature under a raw 32-byte public key."""
    # The size is checked outside the cache, which would retain a peer's oversized signatures.
    return len(signature) == SIGNATURE_SIZE_BYTES and _verify_signature(public_key, signature, content)


@lru_cache(maxsize=256)
def _verify_signature(public_key: bytes, signature: bytes, content: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, content)
    except (InvalidSignature, ValueError):
        return False
    return True


@dataclass(frozen=True)
class TrustAnchor:
    """What every device is given at enrollment to check the cluster's signatures."""

    cluster_id: bytes
    root_public_key: bytes


def read_anchor(root_certificate: x509.Certificate) -> TrustAnchor:
    """Raise ValueError unless it is a cluster's root certificate."""
    (name,) = root_certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    cluster_id = bytes.fromhex(str(name.value).removeprefix(ROOT_NAME_PREFIX))
    return TrustAnchor(cluster_id, read_public_key(root_certificate))


class KeySet(msgspec.Struct, frozen=True, array_like=True):
    """The three cloud nodes' Ed25519 public keys, endorsed by the root key."""

    generation: int
    public_keys: tuple[bytes, bytes, bytes]
    root_signature: bytes


def _get_key_set_content(cluster_id: bytes, generation: int, public_keys: tuple[bytes, ...]) -> bytes:
    return b"maskvote key set 1" + cluster_id + struct.pack(">I", generation) + b"".join(public_keys)


def sign_key_set(
    root_key: Ed25519PrivateKey, cluster_id: bytes, generation: int, public_keys: tuple[bytes, bytes, bytes]
) -> KeySet:
    content = _get_key_set_content(cluster_id, generation, public_keys)
    return KeySet(generation, public_keys, root_key.sign(content))


def is_key_set_valid(anchor: TrustAnchor, key_set: KeySet) -> bool:
    if not 0 <= key_set.generation < 2**32 or any(len(key) != 32 for key in key_set.public_keys):
        return False
    content = _get_key_set_content(anchor.cluster_id, key_set.generation, key_set.public_keys)
    return is_signature_valid(anchor.root_public_key, key_set.root_signature, content)


def derive_key(secret: bytes, label: bytes, index: int, generation: int) -> bytes:
    """Return 32 bytes of HKDF-Expand with SHA-256, which for one block is one HMAC (RFC 5869)."""
    return hmac.digest(secret, label + struct.pack(">IIB", index, generation, 1), "sha256")


def derive_sensor_secret(
    fleet_secret: bytes, sensor_index: int, key_generation: int, sensor_id: str = ""
) -> bytes:
    """Return the 32-byte secret that one sensor is enrolled with. Only the authority holds `fleet_secret`.

    `sensor_id` is given if a restore could pass the index to another sensor.
    """
    secret = derive_key(fleet_secret, b"maskvote sensor 1", sensor_index, key_generation)
    return (
        derive_key(secret, b"maskvote sensor ID 1" + sensor_id.casefold().encode(), 0, 0)
        if sensor_id
        else secret
    )


def select_secret_ids(names: Sequence[str], first_named_index: int | None) -> dict[int, str]:
    """Return, by index, the ID of each sensor whose secret derives from it."""
    start = len(names) if first_named_index is None else first_named_index
    return dict(enumerate(names[start:], start))


def derive_pair_key(sensor_secret: bytes, gateway_index: int, gateway_generation: int) -> bytes:
    """Return the OSCORE master secret of one (sensor, gateway) pair. A gateway is given only these."""
    return derive_key(sensor_secret, b"maskvote pair 1", gateway_index, gateway_generation)[
        :PAIR_KEY_SIZE_BYTES
    ]
