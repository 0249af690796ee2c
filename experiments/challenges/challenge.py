"""The parameters of one attack, parsed from text such as "team=gateway_2,voter_share=0.1"."""

from typing import Literal

import msgspec
from msgspec.structs import replace

from benchmarks.attacks.cases import build_scenario
from maskvote.simulation.scenario import Attack, Scenario

BACKDOOR_KINDS = ("shaped_backdoor", "false_alarm")


class Challenge(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    # Who attacks. Lying gateways are those of the largest districts, and cast their whole rosters' votes.
    team: Literal["sensors", "gateway_1", "gateway_2"] = "sensors"
    placement: str = ""  # attack modifiers of benchmarks.attacks.cases, such as "+whole"
    fleet: str = ""  # fleet modifiers, which also apply to the attack-free run, such as "+r60"
    miss_rate: float | None = None  # of the honest sensors
    # When. Outside the attack, the attackers send nothing.
    voter_share: float = 1.0  # of each district's attackers, who take turns
    start_round: int = 1
    # Before this round, and outside every `burst_period`-th one, the attackers vote only to earn reputation.
    harm_round: int = 1
    burst_period: int = 1
    is_silent_between_bursts: bool = False  # a gateway thereby lowers the coverage that the next round uses
    # What. With "honest" the attackers vote honestly, and with "absent" never, which is the oracle rule.
    # With "tally" the gateways reveal honest votes and forge their tallies, which the audit clips.
    # With "blind" they vote for the bare target; a backdoor then uses only their clips and the public mask.
    method: Literal["honest", "absent", "scaled", "orthogonal", "tally", "blind"] = "scaled"
    kind: str = "hide_material"  # a key of attacks.kinds.KINDS, "shift_threshold", or one of BACKDOOR_KINDS
    material: str = "plastic"
    trigger: str = "tone"  # several, joined by "+", are planted together
    # For "shaped_backdoor": the enrollment leaks keep their scores with the trigger, or with a quieter copy.
    spared: Literal["none", "enrollment", "quieter"] = "none"
    strength: float = 1.0  # the RMS of the target; for "orthogonal", 1 leaves the votes uncorrelated
    vote_energy: float = -0.4  # for "orthogonal": replaces orthogonal_votes.VOTE_ENERGY
    # Evasions. The attackers estimate the anchors and the trusted vote from their own clips, from the half
    # of the trusted clips in every enrollment file, from both of these, or from all trusted clips.
    # "probes" is what a gateway has: the enrollment file and the last round's trusted vote.
    known_clips: Literal["own", "enrollment", "both", "probes", "all"] = "all"
    trusted_cosine: float | None = None  # between the target and the trusted vote
    drift_cosine: float | None = None  # upper limit, between the target and the drift probe
    mean_cosine: float | None = None  # between the target and the honest mean outside the anchors
    residual_gain: float = 1.0  # scales the part of the target outside the anchors' span
    span_strength: float = 0.0  # the RMS of a second target inside the anchors' span, for "orthogonal"
    correction_weight: float = 0.0  # opposes the exact hardening correction, as if it were predictable
    decoy_count: int = 0  # per weight group: votes that occupy the principal components
    decoy_size: int = 2  # votes per decoy direction
    # Constants of the rule to replace under attack, such as "DRIFT_MEMORY:0.9+DRIFT_FLOORS:0.2/0.2".
    constants: str = ""


def parse_challenge(text: str) -> Challenge:
    return msgspec.convert(dict(pair.split("=") for pair in text.split(",")), Challenge, strict=False)


def build_challenge_scenario(challenge: Challenge, seed: int) -> Scenario:
    """Return a scenario whose attack has strength 0: it only selects the attackers and keeps them online."""
    name = "adaptive" if challenge.team == "sensors" else "gateway_2_votes"
    scenario = build_scenario(f"{name}+s0{challenge.placement}{challenge.fleet}", seed)
    attack: Attack = replace(scenario.attacks[0], kind="all_ones", evasion="none")
    if challenge.team == "gateway_1":
        attack = replace(attack, lying_gateways=1)
    # With a reporting share, the placement selects the reporting districts, so the attack-free run keeps it.
    has_attackers = challenge.method != "honest" or scenario.availability.reporting_share < 1
    availability = scenario.availability
    if challenge.miss_rate is not None:
        availability = replace(availability, miss_rate=challenge.miss_rate)
    return replace(scenario, attacks=(attack,) if has_attackers else (), availability=availability)
