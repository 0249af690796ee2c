"""Configuration files of gateways and cloud nodes, and the TOML reader that all configuration shares."""

import re
import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec

from maskvote.errors import InputError

MAX_TOML_SIZE_BYTES = 4 * 2**20
MAX_QUOTED_VALUE_LENGTH = 200
MAX_PORT = 65535
# A sensor's secret is 64 hexadecimal digits. Under a misspelled key, a message would quote it.
_SECRET_PATTERN = re.compile(r"[0-9a-fA-F]{40,}")

Address = Annotated[str, msgspec.Meta(pattern=r"^.+:[0-9]{1,5}$")]
Duration = Annotated[float, msgspec.Meta(gt=0, le=86400)]
ConfigT = TypeVar("ConfigT", bound=msgspec.Struct)


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Paths are relative to the configuration file. The node's identity comes from its certificate."""

    format: Literal[1]
    cluster_id: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{32}$")]
    bind_address: Address
    cloud_addresses: tuple[Address, Address, Address]
    state_directory: Path = Path("state")
    root_certificate_file: Path = Path("root.crt")
    certificate_file: Path = Path("node.crt")
    private_key_file: Path = Path("node.key")
    # Off: the port serves Prometheus and health checks, but has no authentication. Set it to an address on a
    # private network (journal/code-review.md).
    metrics_bind_address: Address | None = None
    link_timeout_s: Duration = 10.0


class GatewayConfig(NodeConfig, frozen=True, kw_only=True):
    radio_bind_address: Address
    max_datagram_bytes: Annotated[int, msgspec.Meta(ge=64, le=65000)] = 1024
    radio_bits_per_second: Annotated[float, msgspec.Meta(gt=0)] = 20000.0
    replication_timeout_s: Duration = 1.0
    partner_timeout_s: Duration = 2.0
    # See docs/reference/configuration.md. None selects the cluster's address, or the plan's value.
    broadcast_address: str | None = None
    broadcast_guard_s: Annotated[float, msgspec.Meta(ge=0.05, le=20)] = 0.5
    broadcast_interval_s: Annotated[int, msgspec.Meta(ge=1, le=3600)] | None = None
    broadcast_min_sensor_count: Annotated[int, msgspec.Meta(ge=1)] | None = None


class CloudConfig(NodeConfig, frozen=True, kw_only=True):
    api_bind_address: Address
    genesis_file: Path = Path("genesis.bin")
    # Only bundles of release 0.1.0 have this file. No node reads it, and `status` asks for its deletion.
    fleet_secret_file: Path = Path("fleet.secret")
    election_timeout_s: Duration = 0.75
    hedge_delay_s: Duration = 0.25
    report_timeout_s: Duration = 1.5
    relay_min_gateway_count: Annotated[int, msgspec.Meta(ge=0)] = 32


def split_address(address: str) -> tuple[str, int]:
    """Raise InputError for a port above MAX_PORT, which getaddrinfo would reduce modulo 65536."""
    host, _, port = address.rpartition(":")
    if int(port) > MAX_PORT:
        raise InputError(f"address {address!r} has port {port}, expected at most {MAX_PORT}")
    return host.strip("[]"), int(port)


def read_toml(path: Path) -> dict[str, Any]:
    try:
        with path.open("rb") as file:
            data = file.read(MAX_TOML_SIZE_BYTES + 1)
        if len(data) > MAX_TOML_SIZE_BYTES:
            raise ValueError(f"the file is larger than {MAX_TOML_SIZE_BYTES} bytes")
        return tomllib.loads(data.decode("utf-8-sig"))
    except (OSError, ValueError, RecursionError) as error:
        raise InputError(f"{path}: {error}") from error


def load_config(path: Path, config_type: type[ConfigT]) -> ConfigT:
    return convert_table(path, read_toml(path), config_type)


def convert_table(path: Path, table: dict[str, Any], config_type: type[ConfigT]) -> ConfigT:
    """Validate the table that `path` holds, and resolve its top-level paths against the file's directory."""
    try:
        config = msgspec.convert(table, config_type, dec_hook=_decode_path)
    except msgspec.ValidationError as error:
        try:
            description = _describe_validation_error(error, table, config_type)
        except (LookupError, ValueError):  # A key that imitates a location, or an integer too long to print.
            description = str(error)[:MAX_QUOTED_VALUE_LENGTH]
        raise InputError(f"{path}: {_SECRET_PATTERN.sub('<redacted>', description)}") from error
    values = msgspec.structs.asdict(config)
    paths = {name: path.parent / value for name, value in values.items() if isinstance(value, Path)}
    return msgspec.structs.replace(config, **paths)


def _decode_path(_: type, value: Any) -> Path:
    if not isinstance(value, str) or "\0" in value:
        raise ValueError("expected a path as a string without null characters")
    return Path(value)


def _describe_validation_error(
    error: msgspec.ValidationError, table: dict[str, Any], config_type: type
) -> str:
    """Rewrite msgspec's "REASON - at `$.a[0].b`" as "a[0].b = VALUE: REASON", with the valid choices."""
    reason, separator, location = str(error).rpartition(" - at `$.")
    reason, field = (reason, location.rstrip("`")) if separator else (location, "")
    value: Any = table
    value_type = msgspec.inspect.type_info(config_type)
    for key in re.findall(r"\w+", field):
        value = value[int(key)] if isinstance(value, list) else value[key]
        value_type = _get_member_type(value_type, key)
    unknown_key = re.fullmatch(r"Object contains unknown field `(.*)`", reason, re.DOTALL)
    if unknown_key and isinstance(value_type, msgspec.inspect.StructType):
        field, value = f"{field}.{unknown_key[1]}".lstrip("."), value[unknown_key[1]]
        reason = (
            f"unknown key; expected one of {', '.join(member.encode_name for member in value_type.fields)}"
        )
    elif isinstance(value_type, msgspec.inspect.LiteralType):
        reason = f"expected one of {', '.join(map(repr, value_type.values))}"
    if isinstance(value, dict) and isinstance(value_type, msgspec.inspect.CollectionType):
        reason = f"expected an array of tables; write [[{field}]], not [{field}]"
    if isinstance(value, dict):
        return f"{field}: {reason}" if field else reason
    return f"{field} = {repr(value)[:MAX_QUOTED_VALUE_LENGTH]}: {reason}"


def _get_member_type(parent: msgspec.inspect.Type, key: str) -> msgspec.inspect.Type:
    """Return the type of a struct's field or a collection's item, without the None of an optional one."""
    member = getattr(parent, "item_type", msgspec.inspect.AnyType())
    if isinstance(parent, msgspec.inspect.StructType):
        member = next(field.type for field in parent.fields if field.encode_name == key)
    if isinstance(member, msgspec.inspect.UnionType) and member.includes_none and len(member.types) == 2:
        member = next(option for option in member.types if not isinstance(option, msgspec.inspect.NoneType))
    return member
