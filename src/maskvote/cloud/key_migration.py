"""Seals the sensor keys of a cluster that release 0.1.0 created, then deletes the bundle's fleet secret.

A copy of the sealed keys replaces the secret, so that a backup of 0.1.0, which has none, still restores.
"""

import logging
from pathlib import Path

import msgspec

from maskvote.atomic_files import sync_path, write_file
from maskvote.cloud.node import CloudNode
from maskvote.cloud.state import pair_keys
from maskvote.cloud.state.revocation_list import get_secret_ids
from maskvote.errors import InputError
from maskvote.file_format import FileFormat
from maskvote.protocol.keys import get_gateway_name
from maskvote.protocol.sealed_keys import SealedKeys, seal_keys
from maskvote.runtime.credentials import load_fleet_secret

COPY_FILE_NAME = "sealed-keys.bin"
SEALING_INTERVAL_S = 0.1
MAX_SEALED_KEYS_PER_ENTRY = 10_000  # about 50 ms of the leader's event loop

logger = logging.getLogger(__name__)


class KeyCopy(msgspec.Struct, frozen=True):
    table: pair_keys.KeyTable


COPY_FORMAT = FileFormat("sealed key", b"MVSEALED", 1, KeyCopy, 2**30)


class KeyMigration:
    def __init__(self, node: CloudNode, secret_file: Path) -> None:
        self._node, self._secret_file = node, secret_file
        self._copy_file, self._copy = secret_file.with_name(COPY_FILE_NAME), KeyCopy({})
        self._secret = load_fleet_secret(secret_file) if secret_file.exists() else None
        self._has_deletion_failed = False
        if self._copy_file.exists():
            try:
                self._copy = COPY_FORMAT.decode_body(COPY_FORMAT.read_file(self._copy_file), self._copy_file)
            except InputError as error:
                logger.warning(
                    "%s; copy it from another cloud node before restoring a backup of 0.1.0", error
                )

    def start(self) -> None:
        self._node.holds_fleet_secret = self._secret is not None
        if self._secret is not None or self._copy.table:
            self._schedule_step()

    def _schedule_step(self, _: object = None) -> None:
        self._node.host.clock.call_later(SEALING_INTERVAL_S, self._run_step)

    def _run_step(self) -> None:
        node, additions, key_count = self._node, [], 0
        gateways = pair_keys.list_gateways_without_keys(node.state)
        if node.log.is_caught_up and not gateways and self._secret and not self._has_deletion_failed:
            self._delete_secret()
        for gateway in gateways if node.log.is_leader else ():
            if key_count < MAX_SEALED_KEYS_PER_ENTRY and (keys := self._find_keys(gateway)) is not None:
                additions.append(keys)
                key_count += len(keys.get_key_ids())
        if additions:
            node.submit_change(lambda state: pair_keys.add_keys(state, additions), self._schedule_step)
        else:
            self._schedule_step()

    def _find_keys(self, gateway: int) -> SealedKeys | None:
        """A log of 0.1.0 lacks the gateways' public keys, so each comes from that gateway's session."""
        state, peer = self._node.state, self._node.get_peer_identity(get_gateway_name(gateway))
        request = pair_keys.get_required_keys(state)[gateway]
        if self._secret is not None and peer is not None and peer.generation == request.generation:
            return seal_keys(self._secret, request, peer.public_key, get_secret_ids(state))
        copied, held = (
            self._copy.table.get(gateway),
            pair_keys.get_sealed_keys(state, gateway, request.generation),
        )
        return copied if copied and copied.generation == held.generation and not held.sealed_secret else None

    def _delete_secret(self) -> None:
        self._copy = KeyCopy(pair_keys.get_key_table(self._node.state))
        try:
            if self._secret_file.with_name("root.key").exists():
                raise InputError("it is the authority's own copy; remove fleet_secret_file from node.toml")
            write_file(self._copy_file, COPY_FORMAT.encode_body(self._copy), is_private=True)
            self._secret_file.unlink(missing_ok=True)
            sync_path(self._secret_file.parent)
        except (InputError, OSError) as error:
            logger.warning("cannot delete %s, which is no longer needed: %s", self._secret_file, error)
            self._has_deletion_failed = True
        else:
            self._secret, self._node.holds_fleet_secret = None, False
            self._node.host.record_event("fleet_secret_deleted")
