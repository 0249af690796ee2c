"""A node's certificate and private key, and the TLS contexts made from them."""

import datetime
import ssl
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InternalError, InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from maskvote.errors import InputError
from maskvote.protocol.config import NodeConfig
from maskvote.protocol.keys import (
    FLEET_SECRET_SIZE_BYTES,
    Identity,
    Role,
    TrustAnchor,
    parse_node_name,
    read_identity,
)

# OpenSSL's flag, for which the `ssl` module has no name.
X509_V_FLAG_NO_CHECK_TIME = 0x200000
# What `cryptography` raises for a damaged certificate or key. It parses some fields only when they are read.
CREDENTIAL_ERRORS = (
    ValueError,
    TypeError,
    InternalError,
    InvalidSignature,
    UnsupportedAlgorithm,
    x509.InvalidVersion,
)


@dataclass(frozen=True)
class Credentials:
    identity: Identity
    anchor: TrustAnchor
    signing_key: Ed25519PrivateKey

    @property
    def index(self) -> int:
        return parse_node_name(self.identity.name)[1]


def read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def load_fleet_secret(path: Path) -> bytes:
    """Raise InputError for a truncated file, from which every sensor key would be derived wrongly."""
    secret = read_file(path)
    if len(secret) != FLEET_SECRET_SIZE_BYTES:
        raise InputError(f"{path}: the secret has {len(secret)} bytes, expected {FLEET_SECRET_SIZE_BYTES}")
    return secret


def decode_root_certificate(pem: bytes) -> x509.Certificate:
    """Raise one of CREDENTIAL_ERRORS if it is damaged. TLS does not check a root's own signature."""
    root = x509.load_pem_x509_certificate(pem)
    try:
        root.verify_directly_issued_by(root)
    except (ValueError, InvalidSignature) as error:
        raise ValueError("the root certificate is damaged, or not self-signed") from error
    return root


def load_credentials(config: NodeConfig, role: Role) -> Credentials:
    """Raise InputError unless the files hold an Ed25519 key and its root-signed certificate for `role`."""
    paths = (config.root_certificate_file, config.certificate_file, config.private_key_file)
    root_pem, certificate_pem, key_pem = map(read_file, paths)
    try:
        root = decode_root_certificate(root_pem)
        certificate = x509.load_pem_x509_certificate(certificate_pem)
        certificate.verify_directly_issued_by(root)
        identity, root_key = read_identity(certificate), root.public_key()
        signing_key = load_pem_private_key(key_pem, None)
        if not isinstance(signing_key, Ed25519PrivateKey) or not isinstance(root_key, Ed25519PublicKey):
            raise ValueError("the keys are not Ed25519 keys")
        if signing_key.public_key() != certificate.public_key():
            raise ValueError("the private key does not belong to the certificate")
        if parse_node_name(identity.name)[0] != role:
            raise ValueError(f"the certificate is for {identity.name}, not for a {role} node")
    except CREDENTIAL_ERRORS as error:
        reason = str(error) or "the root did not sign the certificate"
        raise InputError(f"{', '.join(map(str, paths))}: {reason}") from error
    return Credentials(
        identity, TrustAnchor(bytes.fromhex(config.cluster_id), root_key.public_bytes_raw()), signing_key
    )


def find_validity_problem(certificate_file: Path) -> str | None:
    """Say why the operator API or its clients will refuse the certificate, if this clock is right."""
    expiry = x509.load_pem_x509_certificate(read_file(certificate_file)).not_valid_after_utc
    if expiry >= datetime.datetime.now(datetime.UTC):
        return None
    return (
        f"{certificate_file}: the certificate expired on {expiry:%Y-%m-%d}; "
        f"run `maskvote renew {certificate_file} --authority DIR`"
    )


def create_tls_context(config: NodeConfig, is_server: bool) -> ssl.SSLContext:
    """Require a certificate from the cluster's root. Callers check its subject; host names play no part.

    Neither does its validity period: a node's wall clock may be wrong, and the log lists the current keys.
    """
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= X509_V_FLAG_NO_CHECK_TIME
    paths = (config.root_certificate_file, config.certificate_file, config.private_key_file)
    try:
        context.load_verify_locations(config.root_certificate_file)
        context.load_cert_chain(config.certificate_file, config.private_key_file)
    except OSError as error:  # OpenSSL refuses some PEM text that `cryptography` accepts.
        raise InputError(f"{', '.join(map(str, paths))}: OpenSSL cannot load them: {error}") from error
    if is_server:
        context.num_tickets = 0
    return context


def enable_resumption(server_context: ssl.SSLContext) -> None:
    """Let clients resume for two hours, OpenSSL's fixed lifetime of a session, or until the server stops.

    With OP_NO_TICKET, a TLS 1.3 ticket is a key of the server's session cache and not the encrypted session.
    That halves the bytes of a resumption, and saves decoding the client's certificate.
    """
    server_context.options |= ssl.OP_NO_TICKET
    server_context.num_tickets = 1
