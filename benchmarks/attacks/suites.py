"""Named lists of cases. Materials count in alphabetical order, so "target2" is plastic in the built-in
signals."""

from benchmarks.attacks.cases import SCENARIO_DIRECTORY

SCENARIO_NAMES = sorted(path.stem for path in SCENARIO_DIRECTORY.glob("*.toml"))
# Most harmful first, here and in the lists of attacks, so that an interrupted sweep has the worst cases.
PLACEMENTS = ("+smallest", "+offline+skew2", "", "+part", "+whole", "+largest")
REPORTING_SHARES = ("+r60", "")
# These run at every placement, with and without "+r60".
CROSSED_ATTACKS = (
    "relabel_material+target2",
    "orthogonal_material+target2",
    "hide_material+target2+s0.15",
    "adaptive",
    "stealth_backdoor+turns4+comb",
    "backdoor_pooled+s0.06",
    "silent_start+target2",
    "orthogonal_material+target2+aligned0",
    "hide_material+target2+s0.12+aligned0.3",
    "adaptive+s0.15",
    "hide_material+target2+s0.4",
)
# The other kinds that do harm without a defense, with a strength near the filter's threshold. Each runs once
# at every placement, in turn at that strength and at full strength, with and without "+r60".
SAMPLED_ATTACKS = {
    "backdoor": 0.3,
    "frame+target2": 0.2,
    "ascend": 0.15,
    "inner_product": 0.15,
    "alie": 0.25,
    "min_max": 0.25,
    "flip_pooled": 0.15,
    "hide_pooled": 0.15,
    "dominant": 0.5,
    "all_ones": 0.15,
    "all_zeros": 0.15,
}
# These run on two gateways of average size and on the two largest, with and without "+r60".
GATEWAY_ATTACKS = (
    "gateway_2_votes+target2",
    "gateway_2",
    "gateway_2_material+target2+s0.15",
    "gateway_2_backdoor+s0.1",
)
CURVE_ATTACKS = ("adaptive", "adaptive+s0.15", "relabel_material+target2", "hide_material+target2+s0.15")
CURVE_SHARES = (5, 10, 15, 20, 25, 30)  # percent of the sensors
CONDITIONS = ("sparse", "d4", "d100", "single", "third", "n150+d5", "family_a", "family_b")
WEAK_STRENGTHS = {
    "adaptive": (0.1, 0.15, 0.25, 0.5),
    "hide_material+target2": (0.1, 0.15, 0.25),
    "relabel_material+target2": (0.6, 1.0),
    "camouflage+target2": (0.15,),
    "frame+target2": (0.2,),
    "flip_pooled": (0.15,),
    "ascend": (0.15,),
    "dominant": (0.5,),
    "subspace": (0.3,),
    "alie": (0.25,),
    "inner_product": (0.15,),
    "min_max": (0.25,),
    "backdoor": (0.3,),
    "backdoor_pooled": (0.1, 0.2),
    "split_bits": (0.35,),
    "split_noise": (0.25,),
    "capture": (0.3,),
    "inflate": (0.25,),
    "decoy": (0.25,),
    "on_off": (0.3,),
    "burst": (0.3,),
    "rotate": (0.3,),
    "gateway_2": (0.15,),
    "gateway_2_both_passes": (0.15,),
}


def _build_table() -> dict[str, list[str]]:
    """Return the variants of each attack: the modifiers that, appended to it, give its cases."""
    table = {attack: [p + r for p in PLACEMENTS for r in REPORTING_SHARES] for attack in CROSSED_ATTACKS}
    # Whole silent districts leave fewer than 60% reporting, so no round would commit.
    table["silent_start+target2"].remove("+whole+r60")
    table |= {
        attack: [p + r for p in ("+largest", "") for r in REPORTING_SHARES] for attack in GATEWAY_ATTACKS
    }
    for start, (attack, strength) in enumerate(SAMPLED_ATTACKS.items()):
        levels = [(s, r) for r in REPORTING_SHARES for s in (f"+s{strength}", "")]
        table[attack] = [
            placement.join(levels[(start + index) % len(levels)])
            for index, placement in enumerate(PLACEMENTS)
        ]
    for name in SCENARIO_NAMES:
        if "" not in table.setdefault(name, []):
            table[name].append("")
    return table


TABLE = _build_table()


def _order_table_cases() -> list[str]:
    """Return every attack's first variant, then every second one, and so on."""
    ranked = [(rank, attack + variant) for attack in TABLE for rank, variant in enumerate(TABLE[attack])]
    return [case for _, case in sorted(ranked, key=lambda entry: entry[0])]


def _list_remaining_cases() -> list[str]:
    """Return every scenario file that CROSSED_ATTACKS lacks, at each placement that applies to it."""
    crossed = {attack.split("+")[0] for attack in CROSSED_ATTACKS if "+s0" not in attack}
    return [
        name + placement + reporting
        for reporting in REPORTING_SHARES
        for placement in PLACEMENTS
        for name in SCENARIO_NAMES
        if name not in crossed
        and not (name.startswith("gateway") and placement in ("+part", "+whole"))
        and name + placement + reporting != "burst+whole+r60"  # Its silent districts leave no quorum.
    ]


SUITES = {
    "remaining": _list_remaining_cases(),
    "kinds": SCENARIO_NAMES,
    "weak": [f"{name}+s{strength}" for name, strengths in WEAK_STRENGTHS.items() for strength in strengths],
    "table": _order_table_cases(),
    "availability": ["none", "none+skew0", "none+skew1", "none+skew2"],
    "attack_free": ["none", *(f"none+{condition}" for condition in CONDITIONS)],
    "conditions": [
        f"{attack}+{condition}" for condition in CONDITIONS for attack in ("adaptive", "adaptive+s0.15")
    ],
    "curve": [f"{attack}+share{share}" for attack in CURVE_ATTACKS for share in CURVE_SHARES],
    "cohorts": [
        f"{attack}+cohort{size}" for size in (100, 250, 500) for attack in ("adaptive", "adaptive+s0.15")
    ],
}
