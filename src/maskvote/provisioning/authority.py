"""The certificate authority: the root key and the other secrets from which bundles are issued."""

import dataclasses
import datetime
import hashlib
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    load_pem_private_key,
)
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from maskvote.cloud.state.operators import CLOUD_SERVER_NAME
from maskvote.errors import InputError
from maskvote.protocol.config import load_config
from maskvote.protocol.incarnations import Incarnation
from maskvote.protocol.keys import (
    CLUSTER_ID_SIZE_BYTES,
    FLEET_SECRET_SIZE_BYTES,
    ROOT_NAME_PREFIX,
    Identity,
    TrustAnchor,
    read_identity,
)
from maskvote.provisioning.files import create_private_directory, encode_toml, write_private_file
from maskvote.runtime.credentials import CREDENTIAL_ERRORS, decode_root_certificate, read_file

ROOT_VALIDITY_DAYS = 30 * 365
CERTIFICATE_VALIDITY_DAYS = 5 * 365
CLOCK_SKEW = datetime.timedelta(days=1)


class AuthorityConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`cloud` and `gateway` hold configuration keys that go into every bundle of that role."""

    format: Literal[1]
    cluster_id: str
    cloud: dict[str, Any] = {}
    gateway: dict[str, Any] = {}
    fleet_secret_sha256: str | None = None  # Release 0.1.0 wrote none.


class IncarnationRecord(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """`last` is the latest certificate that the authority has signed."""

    format: Literal[1]
    last: Incarnation | None


@dataclass(frozen=True)
class Authority:
    directory: Path
    config: AuthorityConfig
    root_key: Ed25519PrivateKey
    root_certificate: x509.Certificate
    fleet_secret: bytes

    @property
    def anchor(self) -> TrustAnchor:
        public_key = self.root_key.public_key().public_bytes_raw()
        return TrustAnchor(bytes.fromhex(self.config.cluster_id), public_key)

    @property
    def genesis_file(self) -> Path:
        return self.directory / "genesis.bin"

    @property
    def incarnation_file(self) -> Path:
        return self.directory / "incarnation.json"


def create_authority(
    directory: Path, cloud_overrides: dict[str, Any], gateway_overrides: dict[str, Any]
) -> Authority:
    create_private_directory(directory)
    cluster_id, fleet_secret = os.urandom(CLUSTER_ID_SIZE_BYTES).hex(), os.urandom(FLEET_SECRET_SIZE_BYTES)
    digest = hashlib.sha256(fleet_secret).hexdigest()
    config = AuthorityConfig(1, cluster_id, cloud_overrides, gateway_overrides, digest)
    key = Ed25519PrivateKey.generate()
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, ROOT_NAME_PREFIX + config.cluster_id)])
    certificate = (
        _start_certificate(subject, subject, key.public_key(), ROOT_VALIDITY_DAYS)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_build_key_usage(is_authority=True), critical=True)
        .sign(key, None)
    )
    authority = Authority(directory, config, key, certificate, fleet_secret)
    write_private_file(directory / "authority.toml", encode_toml(msgspec.structs.asdict(config)))
    write_private_file(directory / "root.key", _encode_private_key(key))
    write_private_file(directory / "root.crt", certificate.public_bytes(Encoding.PEM))
    write_private_file(directory / "fleet.secret", authority.fleet_secret)
    write_private_file(authority.incarnation_file, msgspec.json.encode(IncarnationRecord(1, None)))
    return authority


def load_authority(directory: Path) -> Authority:
    config = load_config(directory / "authority.toml", AuthorityConfig)
    try:
        key = load_pem_private_key((directory / "root.key").read_bytes(), None)
        certificate = decode_root_certificate((directory / "root.crt").read_bytes())
        fleet_secret = (directory / "fleet.secret").read_bytes()
    except (OSError, *CREDENTIAL_ERRORS) as error:
        raise InputError(f"{directory}: cannot read the authority: {error}") from error
    if not isinstance(key, Ed25519PrivateKey) or key.public_key() != certificate.public_key():
        raise InputError(f"{directory}: root.key does not match root.crt")
    if len(fleet_secret) != FLEET_SECRET_SIZE_BYTES:
        raise InputError(f"{directory}: fleet.secret is not {FLEET_SECRET_SIZE_BYTES} bytes long")
    if config.fleet_secret_sha256 not in (None, hashlib.sha256(fleet_secret).hexdigest()):
        raise InputError(f"{directory}: fleet.secret does not match fleet_secret_sha256 in authority.toml")
    return Authority(directory, config, key, certificate, fleet_secret)


def write_credentials(
    authority: Authority, identity: Identity, key: Ed25519PrivateKey, directory: Path, stem: str
) -> None:
    """Issue a certificate for `key`, and write STEM.key, STEM.crt and root.crt into `directory`."""
    identity = dataclasses.replace(identity, public_key=key.public_key().public_bytes_raw())
    write_private_file(directory / f"{stem}.key", _encode_private_key(key))
    write_private_file(directory / f"{stem}.crt", issue_certificate(authority, identity))
    write_private_file(directory / "root.crt", authority.root_certificate.public_bytes(Encoding.PEM))


def read_issued_identity(authority: Authority, certificate_file: Path) -> Identity:
    """Raise InputError unless `authority` issued the certificate. It may have expired."""
    content = read_file(certificate_file)
    try:
        certificate = x509.load_pem_x509_certificate(content)
        certificate.verify_directly_issued_by(authority.root_certificate)
        return read_identity(certificate)
    except CREDENTIAL_ERRORS as error:
        raise InputError(
            f"{certificate_file}: not a node's or operator's certificate from {authority.directory}"
        ) from error


def issue_certificate(authority: Authority, identity: Identity) -> bytes:
    """Return a PEM certificate for `identity` and its public key, valid for CERTIFICATE_VALIDITY_DAYS."""
    root, key = authority.root_certificate, Ed25519PublicKey.from_public_bytes(identity.public_key)
    usages = [ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH]
    issuer_key = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.root_key.public_key())
    builder = (
        _start_certificate(identity.build_subject(), root.subject, key, CERTIFICATE_VALIDITY_DAYS)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(_build_key_usage(is_authority=False), critical=True)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(issuer_key, critical=False)
    )
    if identity.name.startswith("cloud-"):
        names = x509.SubjectAlternativeName([x509.DNSName(CLOUD_SERVER_NAME)])
        builder = builder.add_extension(names, critical=False)
    return builder.sign(authority.root_key, None).public_bytes(Encoding.PEM)


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, key: Ed25519PublicKey, validity_days: int
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW)
        .not_valid_after(now + datetime.timedelta(days=validity_days))
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def _build_key_usage(is_authority: bool) -> x509.KeyUsage:
    return x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )


def _encode_private_key(key: Ed25519PrivateKey) -> bytes:
    return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
