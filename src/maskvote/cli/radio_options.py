"""The radio options that `init` and `configure` share."""

from typing import Annotated

import typer

from maskvote.errors import InputError
from maskvote.protocol.broadcast_address import parse_broadcast_address
from maskvote.training.plan_radio import MIN_DUTY_CYCLE

GatewayDutyCycle = Annotated[
    float | None,
    typer.Option(help="The share of any hour in which a gateway may transmit. 1: a licensed link."),
]
BroadcastAddress = Annotated[
    str | None,
    typer.Option(help="Multicast or broadcast HOST:PORT for releases. 'none': send them by unicast."),
]
BroadcastRounds = Annotated[
    bool | None,
    typer.Option(
        "--broadcast-rounds/--no-broadcast-rounds",
        help="Busy gateways broadcast each round's version, so rounds are shorter. Needs sensors of 0.6.0.",
    ),
]
CommonChannel = Annotated[
    bool | None,
    typer.Option(
        "--common-channel/--no-common-channel",
        help="The radio sends a broadcast on one channel, to which all sensors tune, not on each channel.",
    ),
]


def validate_radio_options(gateway_duty_cycle: float | None, broadcast_address: str | None) -> str | None:
    """Return `broadcast_address`, which is empty for unicast and None if the option is omitted."""
    if gateway_duty_cycle is not None and not MIN_DUTY_CYCLE <= gateway_duty_cycle <= 1:
        raise InputError(
            f"--gateway-duty-cycle {gateway_duty_cycle}: expected {MIN_DUTY_CYCLE} to 1, such as 0.1 for 10%"
        )
    if broadcast_address == "none":
        return ""
    if broadcast_address is not None:
        parse_broadcast_address(broadcast_address)
    return broadcast_address
