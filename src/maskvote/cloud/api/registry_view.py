"""The reply that carries the topology. It is apart from views.py, whose clients need not import NumPy."""

import msgspec

from maskvote.cloud.state.operators import RadioBudget
from maskvote.protocol.registry import Topology
from maskvote.training.plan_radio import RadioSettings


class Registry(msgspec.Struct, frozen=True):
    """What the authority needs to issue a bundle.

    From `first_named_index` on, a sensor's secret also derives from its ID. `round_period_s` and `radio`
    are the values after all committed commands.
    """

    cluster_id: str
    topology: Topology
    radio_budget: RadioBudget
    first_named_index: int | None = None
    round_period_s: float | None = None
    radio: RadioSettings | None = None
