"""Stage verdicts with open bugs (README.md#known-issues)."""

import numpy as np
import pytest

from tests.field.scripted_scores import ScriptedScores
from tests.field.test_stage_comparison import build_sample, get_decision


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")
def test_liars_with_half_of_the_leak_holders_cannot_stop_a_better_release():
    """The 60 liars are a tenth of the fleet."""
    scores = ScriptedScores(600, 0)
    scores.has_leak, scores.liars = np.arange(600) < 120, np.arange(60)
    deployed = scores.add_lies(scores.draw_release(90), True)
    staged = scores.add_lies(scores.draw_release(92), False)
    assert get_decision(build_sample(scores, deployed, staged)) != "stop"
