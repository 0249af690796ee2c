"""A sample of the seeds that `python -m tests.dispatch.model_check` runs."""

import pytest

from tests.dispatch.model_check import check_seed
from tests.dispatch.model_mutations import MUTATIONS

# The first seed on which each mutation differs. After a change of the operations, --mutation finds it.
DETECTING_SEEDS = {
    "local_cursors": 6,
    "start_rule_after_reinstatement": 18,
    "loud_above_zero": 31,
    "one_alarm_per_sensor": 1,
    "ignored_revisions": 3,
    "deferring_rollout": 0,
}


@pytest.mark.parametrize("seed", DETECTING_SEEDS.values())
def test_every_node_agrees_with_the_reference_model(seed):
    assert check_seed(seed) is None


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_the_comparison_detects_each_cause_of_earlier_bugs(mutation):
    difference = check_seed(DETECTING_SEEDS[mutation], mutation)
    assert difference is not None and not difference.startswith("error")
