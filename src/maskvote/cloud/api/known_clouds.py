"""An operator's record of the cloud nodes' newest keys and addresses, kept in the operator's bundle."""

from contextlib import suppress
from pathlib import Path

import msgspec

from maskvote.atomic_files import write_file
from maskvote.cloud.state.operators import CloudRegistry
from maskvote.errors import InputError
from maskvote.protocol.keys import Identity, TrustAnchor, get_cloud_name

FILE_NAME = "known-clouds.json"


class KnownClouds:
    """`registry` is None until a cloud node has been replaced. Its generation never decreases."""

    def __init__(self, bundle_directory: Path, anchor: TrustAnchor) -> None:
        self.path, self.anchor = bundle_directory / FILE_NAME, anchor
        self.registry = self._read_registry()

    def update_registry(self, offered: CloudRegistry, source: Identity) -> None:
        """The root's signature does not cover the addresses, so `source` must hold one of the signed keys."""
        is_newer = offered.key_set.generation > _get_generation(self.registry)
        if is_newer and source.public_key in offered.key_set.public_keys and offered.is_valid(self.anchor):
            self.registry = max(self._read_registry(), offered, key=_get_generation)
            # A read-only bundle still works, but then each command has to learn the replacement again.
            with suppress(InputError):
                write_file(self.path, msgspec.json.encode(self.registry), is_private=True)

    def is_replaced(self, identity: Identity) -> bool:
        if self.registry is None or identity.public_key in self.registry.key_set.public_keys:
            return False
        return any(
            identity.name == get_cloud_name(index) and identity.generation <= record.generation
            for index, record in enumerate(self.registry.nodes)
        )

    def list_addresses(self) -> list[str]:
        """Return the API addresses of the replaced nodes, which `operator.toml` may lack."""
        records = self.registry.nodes if self.registry else ()
        return [record.client_address for record in records if record.generation > 0]

    def _read_registry(self) -> CloudRegistry | None:
        try:
            registry = msgspec.json.decode(self.path.read_bytes(), type=CloudRegistry)
            if not registry.is_valid(self.anchor):
                raise ValueError("this cluster's root key did not sign it")
        except FileNotFoundError:
            return None
        except (OSError, ValueError, RecursionError) as error:
            raise InputError(f"{self.path}: {error}; delete the file to learn its content again") from error
        return registry


def _get_generation(registry: CloudRegistry | None) -> int:
    return 0 if registry is None else registry.key_set.generation
