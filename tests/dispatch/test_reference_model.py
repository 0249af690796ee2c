"""A sample of the seeds that `python -m tests.dispatch.model_check` runs."""

import pytest

from tests.dispatch.model_check import check_seed


@pytest.mark.parametrize("seed", range(8))
def test_every_node_agrees_with_the_reference_model(seed):
    assert check_seed(seed) is None
