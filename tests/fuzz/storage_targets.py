"""Fuzz targets for what a node reads from its own disk: certificates, keys, segments and SQLite files.

An input is a list of edits to a valid file, since random bytes would not pass the first header.
"""

import base64
import shutil
import struct
from contextlib import closing, suppress
from functools import cache
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.cloud.reports.segment_blocks import build_blocks, decode_blocks, decode_entries, encode_block
from maskvote.errors import InputError, StorageError
from maskvote.protocol.config import NodeConfig
from maskvote.protocol.incarnations import Incarnation
from maskvote.protocol.keys import Identity
from maskvote.provisioning import authority as authorities
from maskvote.provisioning.bundles import NODE_CONFIG_FILE_NAME
from maskvote.provisioning.incarnations import issue_incarnation, read_incarnation_record
from maskvote.provisioning.local_cluster import list_node_jobs
from maskvote.runtime.credentials import create_tls_context, find_validity_problem, load_credentials
from maskvote.runtime.store import (
    FIRST_ROW,
    LOST_COMMITS_ROW,
    STORE_FILE_NAME,
    SqliteStore,
    find_damaged_rows,
)
from tests.fuzz.file_targets import get_scratch_directory
from tests.fuzz.target import Target
from tests.reports.test_segment_log import create_admitted_report

EDIT = struct.Struct(">HB")  # an offset and an XOR mask
PEM_FILE_NAMES = ("root.crt", "root.key", "node.crt", "node.key")
PAGE_SIZE_BYTES = 512  # SQLite's smallest, so that a small file has interior and overflow pages
# Each is one transaction of {(table, key): value}; None deletes the row.
COMMITS = (
    {("state", 0): b"promise", ("parts", 2**60): bytes(range(256)) * 5, ("parts", 7): bytes(900)},
    {("entries", 3 * key): bytes([key]) * 30 for key in range(40)},
    {("state", 0): b"later promise", ("state", 2): b"accepted", ("parts", 7): None},
)


def apply_edits(content, data):
    edited = bytearray(content)
    for offset, mask in EDIT.iter_unpack(data[: len(data) - len(data) % EDIT.size]):
        edited[offset % len(edited)] ^= mask
    return bytes(edited)


@cache
def create_bundle():
    """Return the configuration of a node whose directory also holds its authority, and the PEM files."""
    directory = Path(get_scratch_directory().name, "nodes", "gateway-0")
    authority = authorities.create_authority(directory, {}, {})
    key = Ed25519PrivateKey.from_private_bytes(bytes(32))
    (directory / "root.crt").unlink()
    authorities.write_credentials(authority, Identity("gateway-0", 1, b"", True), key, directory, "node")
    (directory / NODE_CONFIG_FILE_NAME).touch()
    config = NodeConfig(
        format=1,
        cluster_id=authority.config.cluster_id,
        bind_address="a:1",
        cloud_addresses=["a:1"] * 3,
        state_directory=directory,
        root_certificate_file=directory / "root.crt",
        certificate_file=directory / "node.crt",
        private_key_file=directory / "node.key",
    )
    files = {name: (directory / name).read_bytes() for name in PEM_FILE_NAMES}
    return config, files, load_credentials(config, "gateway")


def check_certificates(data):
    """The first byte selects a file, and its PEM text or its DER content."""
    (config, files, expected), selector = create_bundle(), int.from_bytes(data[:1])
    directory, name = config.state_directory, PEM_FILE_NAMES[selector % len(PEM_FILE_NAMES)]
    if selector & 4:
        damaged = apply_edits(files[name], data[1:])
    else:
        header, *lines, footer = files[name].splitlines(keepends=True)
        damaged = (
            header + base64.encodebytes(apply_edits(base64.b64decode(b"".join(lines)), data[1:])) + footer
        )
    for file_name, content in (files | {name: damaged}).items():
        (directory / file_name).write_bytes(content)
    with suppress(InputError):
        credentials = load_credentials(config, "gateway")
        assert (credentials.identity, credentials.anchor) == (expected.identity, expected.anchor)
        assert find_validity_problem(config.certificate_file) is None
        create_tls_context(config, is_server=True)
    with suppress(InputError):
        authority = authorities.load_authority(directory)
        assert authority.anchor == expected.anchor
        # A damaged root would be copied into each new bundle, and named as its issuer.
        authority.root_certificate.verify_directly_issued_by(authority.root_certificate)
        assert authorities.read_issued_identity(authority, config.certificate_file) == expected.identity
    with suppress(InputError):
        list_node_jobs(directory.parents[1])


@cache
def create_incarnation_record():
    authority = authorities.create_authority(Path(get_scratch_directory().name, "counting-authority"), {}, {})
    signed = issue_incarnation(authority, Incarnation(17, bytes(32), (bytes(8),)))
    return authority, authority.incarnation_file.read_bytes(), signed


def check_incarnation_record(data):
    """Damage never changes the count."""
    authority, content, expected = create_incarnation_record()
    authority.incarnation_file.write_bytes(apply_edits(content, data[1:]))
    with suppress(InputError):
        assert read_incarnation_record(authority).last == expected


@cache
def create_store_files():
    """Return the files after a clean close, the files after a kill, and the rows after each commit."""
    directory, states = Path(get_scratch_directory().name, "intact-store"), [{}]
    with closing(SqliteStore(directory, PAGE_SIZE_BYTES)) as store:
        for commit in COMMITS:
            for (table, key), value in commit.items():
                store.delete(table, key, key + 1) if value is None else store.put(table, key, value)
            store.sync()
            states.append({row: value for row, value in (states[-1] | commit).items() if value is not None})
        killed_files = {path.name: path.read_bytes() for path in directory.iterdir()}
    return {STORE_FILE_NAME: store.path.read_bytes()}, killed_files, states


def check_store(data):
    """Each read fails or is right. A damaged WAL may give an earlier commit, which is then reported."""
    closed_files, killed_files, states = create_store_files()
    files, name, states = (
        (killed_files, f"{STORE_FILE_NAME}-wal", states)
        if int.from_bytes(data[:1]) % 4 == 3
        else (closed_files, STORE_FILE_NAME, states[-1:])
    )
    directory = Path(get_scratch_directory().name, "damaged-store")
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    for file_name, content in (files | {name: apply_edits(files[name], data[1:])}).items():
        (directory / file_name).write_bytes(content)
    with suppress(StorageError), closing(SqliteStore(directory, PAGE_SIZE_BYTES)) as store:
        # A damaged key beside other damage to its row cannot be told from a damaged value.
        if sum(map(bool, data[EDIT.size :: EDIT.size])) > 1 and find_damaged_rows(store):
            return
        if LOST_COMMITS_ROW not in store.verify_rows(FIRST_ROW, PAGE_SIZE_BYTES)[0]:
            states = states[-1:]
        for table, key in sorted({row for commit in COMMITS for row in commit}):
            with suppress(StorageError):
                value = store.get(table, key)
                states = [state for state in states if state.get((table, key)) == value]
            assert states, f"get({table!r}, {key}) returned {value!r}"
        for table in ("state", "parts", "entries"):
            with suppress(StorageError):
                rows = [((table, key), value) for key, value in store.scan(table)]
                states = [
                    state
                    for state in states
                    if rows == sorted(item for item in state.items() if item[0][0] == table)
                ]
            assert states, f"scan({table!r}) returned {len(rows)} rows"


def check_segment(data):
    """An edited segment yields only its leading blocks, and raises unless it is unchanged."""
    reports = [create_admitted_report(sensor, 1) for sensor in range(3)]
    original = b"".join(encode_block(next(build_blocks(part)), 7) for part in (reports[:1], reports[1:]))
    edited, decoded = apply_edits(original, data), []
    with suppress(ValueError):
        for block in decode_blocks(edited, 7):
            decoded += decode_entries(block)
    assert decoded == reports[: len(decoded)] and (len(decoded) == len(reports)) == (edited == original)
    with suppress(ValueError):
        assert not list(decode_blocks(data, 7))


def build_edit_seeds():
    return [bytes([selector]) + edit for selector in range(8) for edit in (b"", EDIT.pack(40, 1))]


TARGETS = {
    "certificates": Target(check_certificates, build_edit_seeds, 1 + 8 * EDIT.size),
    "incarnation_record": Target(check_incarnation_record, build_edit_seeds, 1 + 4 * EDIT.size),
    "segment": Target(check_segment, build_edit_seeds, 1 + 8 * EDIT.size),
    "store": Target(check_store, build_edit_seeds, 1 + 4 * EDIT.size),
}
