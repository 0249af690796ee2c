"""The address to which gateways send broadcasts."""

from ipaddress import IPv4Address, IPv6Address, ip_address

from maskvote.errors import InputError
from maskvote.protocol.config import MAX_PORT


def parse_broadcast_address(address: str) -> tuple[IPv4Address | IPv6Address, int]:
    """Return the host and the port.

    Only the network knows its prefix length. An IPv4 broadcast address must end in 255, as that of every
    subnet with over 126 hosts does; a smaller subnet can use 255.255.255.255.
    """
    host, _, port = address.rpartition(":")
    try:
        parsed = ip_address(host.removeprefix("[").removesuffix("]"))
        is_group = parsed.is_multicast or (parsed.version == 4 and parsed.packed[-1] == 255)
        if is_group and port.isascii() and port.isdigit() and 1 <= int(port) <= MAX_PORT:
            return parsed, int(port)
    except ValueError:
        pass
    raise InputError(
        f"broadcast_address = {address!r}: expected a numeric multicast address, or an IPv4 broadcast "
        f"address that ends in 255, and a port from 1 to {MAX_PORT}, "
        "such as '239.255.0.1:5684' or '[ff02::fd%wpan0]:5684'"
    )
