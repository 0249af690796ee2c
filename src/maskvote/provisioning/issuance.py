"""Issues a bundle in two steps, so that its key works if and only if its command commits.

The bundle is synced before the command is sent, with a provisional certificate, which a node accepts only if
its log lists that key. After the commit the certificate is confirmed, and a node with an older log accepts it
too.
"""

import dataclasses
import fcntl
import hashlib
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from maskvote.atomic_files import create_directory, write_file
from maskvote.protocol.keys import Identity
from maskvote.provisioning.authority import Authority, issue_certificate, read_issued_identity
from maskvote.provisioning.files import write_private_file
from maskvote.runtime.credentials import read_file

COMMAND_ID_FILE_NAME = "command-id"


@dataclass(frozen=True)
class IssuedBundle:
    """`command_ids` has a hash of the key, then each explicit ID under which its enrollment was attempted."""

    certificate_file: Path
    identity: Identity
    command_ids: tuple[str, ...]
    is_new: bool

    @property
    def command_id(self) -> str:
        """The default for the next attempt, so that enrolling one bundle twice is harmless."""
        return self.command_ids[-1]

    @property
    def directory(self) -> Path:
        return self.certificate_file.parent


@contextmanager
def lock_authority(authority: Authority) -> Iterator[None]:
    """Run one issuing command at a time, since two would take each other's bundle for an earlier attempt."""
    with (authority.directory / "authority.toml").open("rb") as file:
        with suppress(OSError):  # NFS refuses an exclusive lock on a read-only descriptor.
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                print(f"Waiting for another command that uses {authority.directory}.", file=sys.stderr)
                fcntl.flock(file, fcntl.LOCK_EX)
        yield


def find_bundle(authority: Authority, certificate_file: Path) -> IssuedBundle | None:
    """Return the bundle that an earlier attempt wrote, if `certificate_file` exists."""
    return _read_bundle(authority, certificate_file, is_new=False) if certificate_file.exists() else None


def create_bundle(
    authority: Authority,
    identity: Identity,
    certificate_file: Path,
    command_id: str | None,
    write_bundle: Callable[[Identity, Path], object],
) -> IssuedBundle:
    """`write_bundle(identity, directory)` generates the key. `command_id` defaults to a hash of that key."""
    with create_directory(certificate_file.parent, is_private=True) as staged:
        write_bundle(dataclasses.replace(identity, is_provisional=True), staged)
        if command_id is not None:
            write_private_file(staged / COMMAND_ID_FILE_NAME, command_id.encode())
    return _read_bundle(authority, certificate_file, is_new=True)


def add_command_id(bundle: IssuedBundle, command_id: str | None) -> IssuedBundle:
    """Let a repetition with `command_id` find the bundle of an earlier attempt that had another ID."""
    if command_id is None or command_id in bundle.command_ids:
        return bundle
    command_ids = (*bundle.command_ids, command_id)
    write_file(bundle.directory / COMMAND_ID_FILE_NAME, "\n".join(command_ids[1:]).encode(), is_private=True)
    return dataclasses.replace(bundle, command_ids=command_ids)


def confirm_bundle(authority: Authority, bundle: IssuedBundle) -> None:
    """Call this only once the bundle's command is committed."""
    if bundle.identity.is_provisional:
        identity = dataclasses.replace(bundle.identity, is_provisional=False)
        write_file(bundle.certificate_file, issue_certificate(authority, identity))


def _read_bundle(authority: Authority, certificate_file: Path, is_new: bool) -> IssuedBundle:
    identity = read_issued_identity(authority, certificate_file)
    command_ids = [hashlib.sha256(identity.public_key).hexdigest()[:32]]
    if (id_file := certificate_file.with_name(COMMAND_ID_FILE_NAME)).exists():
        command_ids += read_file(id_file).decode(errors="replace").split()
    return IssuedBundle(certificate_file, identity, tuple(command_ids), is_new)
