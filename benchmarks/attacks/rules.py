"""The aggregation rules that a sweep compares.

"robust" and "mean" are the product's. "trimmed_districts" is a per-bit trimmed mean of the district means.
"byzfl_NAME" applies a rule of the ByzFL library (pip install byzfl) to all sensors' votes at once, and is
told the true number of attackers; both favor it. "oracle" drops every forged vote: what a perfect filter
would lose, for lack of the attackers' clips. A name with a dot is a module with a function `filter_votes`.

A rule may be followed by fields of RuleConfig, for ablations: "robust,drift_penalty=0".
"""

import ast
import importlib
import re
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from unittest import mock

import numpy as np

from benchmarks.attacks.central_rule import CentralRound, CentralRule, get_central_drift
from maskvote.aggregation import rounds
from maskvote.aggregation.config import RuleConfig
from maskvote.simulation.attacks import crafting
from maskvote.simulation.attacks.placement import Adversary
from maskvote.simulation.scenario import DEFAULT_ATTACKER_SHARE

TRIMMED_SHARE = 0.25


def compute_trimmed_district_mean(central: CentralRound) -> np.ndarray:
    rows = [central.votes[central.districts == index].mean(axis=0) for index in np.unique(central.districts)]
    trimmed_count = int(TRIMMED_SHARE * len(rows))
    return np.sort(rows, axis=0)[trimmed_count : len(rows) - trimmed_count].mean(axis=0)


def _mark_forged_votes(adversary: Adversary, central: CentralRound) -> np.ndarray:
    return adversary.is_attacker[central.sensor_indexes] | np.isin(
        central.districts, adversary.lying_districts
    )


def drop_forged_votes(adversary: Adversary, central: CentralRound) -> None:
    central.trust[_mark_forged_votes(adversary, central)] = 0


def apply_byzfl_rule(name: str, adversary: Adversary, central: CentralRound) -> np.ndarray:
    import byzfl

    np.random.seed(central.context.secret % 2**32)  # ByzFL's CAF draws from the global generator.
    rows, share = central.votes, _mark_forged_votes(adversary, central).mean()
    count = int(np.clip(share, DEFAULT_ATTACKER_SHARE, 0.45) * len(rows))
    radius = float(np.median(np.linalg.norm(rows, axis=1)))
    rules = {
        "median": lambda: byzfl.Median()(rows),
        "trimmed_mean": lambda: byzfl.TrMean(count)(rows),
        "geometric_median": lambda: byzfl.GeometricMedian()(rows),
        "multi_krum": lambda: byzfl.MultiKrum(count)(rows),
        "centered_clipping": lambda: byzfl.CenteredClipping(L=3, tau=radius)(rows),
        "nnm_trimmed_mean": lambda: byzfl.TrMean(count)(byzfl.NNM(count)(rows)),
        "caf": lambda: byzfl.CAF(count)(rows),
    }
    return rules[name]()


def _get_central_factory(name: str, adversary: Adversary):
    if "." in name:
        return partial(CentralRule, function=importlib.import_module(name).filter_votes, has_audit=True)
    functions = {
        "oracle": partial(drop_forged_votes, adversary),
        "trimmed_districts": compute_trimmed_district_mean,
    }
    function = functions.get(name) or partial(apply_byzfl_rule, name.removeprefix("byzfl_"), adversary)
    return partial(CentralRule, function=function, has_audit=False)


@contextmanager
def use_rule(rule: str, adversary: Adversary) -> Iterator[None]:
    """Put `rule` in the place of "robust", also for attackers who dry-run it."""
    name, *assignments = re.split(r",(?=\w+=)", rule)
    fields = {key: ast.literal_eval(value) for key, value in (item.split("=") for item in assignments)}
    factory = rounds.RULES.get(name) or _get_central_factory(name, adversary)
    with ExitStack() as stack:
        if name not in rounds.RULES:
            stack.enter_context(mock.patch.object(crafting, "get_drift", get_central_drift))
        stack.enter_context(
            mock.patch.dict(rounds.RULES, robust=lambda settings, _: factory(settings, RuleConfig(**fields)))
        )
        yield
