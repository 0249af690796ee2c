"""The address to which gateways send broadcasts."""

from ipaddress import IPv4Address, IPv6Address, ip_address

from maskvote.errors import InputError
from maskvote.protocol.config import MAX_PORT


def parse_broadcast_address(address: str) -> tuple[IPv4Address | IPv6Address, int]:
    """Return the host and the port. Only the network knows which IPv4 addresses are broadcast addresses."""
    host, _, port = address.rpartition(":")
    try:
        parsed = ip_address(host.removeprefix("[").removesuffix("]"))
        is_group = parsed.is_multicast or (parsed.version == 4 and not parsed.is_unspecified)
        if is_group and port.isascii() and port.isdigit() and 1 <= int(port) <= MAX_PORT:
            return parsed, int(port)
    except ValueError:
        pass
    raise InputError(
        f"broadcast_address = {address!r}: expected a numeric multicast or IPv4 broadcast address and a port "
        f"from 1 to {MAX_PORT}, such as '239.255.0.1:5684' or '[ff02::fd%wpan0]:5684'"
    )
