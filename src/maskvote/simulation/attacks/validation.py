"""Checks the keys of an [[attack]] table that name or combine attack behaviors."""

from maskvote.simulation.attacks.evasions import EVASIONS
from maskvote.simulation.attacks.kinds import KINDS
from maskvote.simulation.attacks.placement import LABEL_PLACEMENTS
from maskvote.simulation.attacks.trigger import TRIGGERS
from maskvote.simulation.scenario import Attack


def validate_attack(attack: Attack) -> None:
    """Raise ValueError("field = value: reason") for an unknown name or a contradiction."""
    for field, names in (("kind", KINDS), ("evasion", EVASIONS), ("trigger", TRIGGERS)):
        if (value := getattr(attack, field)) not in names:
            raise ValueError(f"{field} = {value!r}: expected one of {', '.join(names)}")
    if attack.placement != "even" and attack.sensors_per_district is not None:
        raise ValueError(f"placement = {attack.placement!r}: give either placement or sensors_per_district")
    if attack.placement in LABEL_PLACEMENTS and attack.lying_gateways:
        raise ValueError(
            f"placement = {attack.placement!r}: it applies only to sensors, not to lying_gateways"
        )
    if attack.forgery != "tally" and not attack.lying_gateways:
        raise ValueError(f"forgery = {attack.forgery!r}: it applies only when lying_gateways is at least 1")
    if attack.lying_gateways and (attack.share is not None or attack.sensors_per_district is not None):
        raise ValueError(
            f"lying_gateways = {attack.lying_gateways}: attacking sensors need a table of their own"
        )
    if attack.lying_gateways and attack.evasion == "orthogonal" and attack.forgery != "votes":
        raise ValueError("evasion = 'orthogonal': with lying_gateways it requires forgery = 'votes'")
    if attack.start_share and (attack.start_round != 1 or attack.end_round is not None):
        raise ValueError(f"start_share = {attack.start_share}: it excludes start_round and end_round")
    if attack.lying_gateways and attack.schedule != "together":
        raise ValueError(f"schedule = {attack.schedule!r}: it applies only to sensors, not to lying_gateways")
