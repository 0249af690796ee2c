"""The authority's count of the log's incarnations, and the bootstrap of a new cluster."""

import fcntl
import time
from functools import partial
from pathlib import Path

import msgspec

from maskvote.atomic_files import write_file
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.recovery_client import run_bootstrap
from maskvote.errors import InputError
from maskvote.protocol.incarnations import (
    FIRST_INCARNATION,
    Incarnation,
    sign_incarnation,
    verify_incarnation,
)
from maskvote.provisioning.authority import Authority, IncarnationRecord, load_authority

BOOTSTRAP_TIMEOUT_S = 120.0
RESTORE_ADVICE = (
    "Run `maskvote restore FILE --after-disk-loss`, or if no backup exists, "
    "`maskvote bootstrap --after-disk-loss`"
)


def read_incarnation_record(authority: Authority) -> IncarnationRecord | None:
    """Return None for an authority of release 0.3.0 or earlier, until it signs an incarnation."""
    try:
        record = msgspec.json.decode(authority.incarnation_file.read_bytes(), type=IncarnationRecord)
        if record.last is not None:
            verify_incarnation(authority.anchor, record.last, record.last)
        return record
    except FileNotFoundError:
        return None
    except (InputError, OSError, ValueError, RecursionError) as error:
        raise InputError(
            f"{authority.incarnation_file}: {error}; copy it from the authority's latest backup"
        ) from error


def issue_incarnation(authority: Authority, required: Incarnation, is_known_new: bool = False) -> Incarnation:
    """Return a certificate that satisfies `required`. It is on the disk first, so no number is used twice.

    An authority without a record starts a log only with `is_known_new`, as from `is_cluster_new`.
    """
    with (authority.directory / "root.key").open("rb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        record = read_incarnation_record(authority)
        if record is None and required.number == FIRST_INCARNATION and not is_known_new:
            raise InputError(
                f"{authority.incarnation_file} is missing, as in an authority of release 0.3.0 or earlier, "
                f"so this cluster's log may have run before. {RESTORE_ADVICE}, which also starts a cluster "
                "that has never run"
            )
        last = None if record is None else record.last
        age_s = time.time() - authority.root_certificate.not_valid_before_utc.timestamp()
        signed = sign_incarnation(authority.root_key, authority.anchor.cluster_id, required, last, age_s)
        if required.number == FIRST_INCARNATION < signed.number:
            raise InputError(
                f"{authority.incarnation_file}: this cluster's log was started before, and the cloud nodes "
                f"have lost it. {RESTORE_ADVICE}"
            )
        content = msgspec.json.encode(IncarnationRecord(1, signed))
        write_file(authority.incarnation_file, content, is_private=True)
    return signed


def bootstrap_cluster(cluster_directory: Path, timeout_s: float = BOOTSTRAP_TIMEOUT_S) -> bool:
    """Start the log of a cluster that `is_cluster_new` before its nodes ran. Return False if it runs."""
    client = ApiClient(cluster_directory / "operators/admin/operator.toml", timeout_s)
    authority = load_authority(cluster_directory / "authority")
    return run_bootstrap(client, partial(issue_incarnation, authority, is_known_new=True))


def is_cluster_new(cluster_directory: Path) -> bool:
    """Whether the directory has the authority, and shows no earlier start of the log."""
    if not (cluster_directory / "authority").is_dir():
        return False
    if (record := read_incarnation_record(load_authority(cluster_directory / "authority"))) is not None:
        return record.last is None
    return not ((cluster_directory / "run").exists() or any(cluster_directory.glob("nodes/*/state")))
