"""Messages between the controller and a node's process."""

from dataclasses import dataclass
from typing import Any

from maskvote.aggregation.rounds import LearningState
from maskvote.simulation.attacks.lying_gateway import GatewayForgery


@dataclass(frozen=True)
class RunTimers:
    """The logical time has reached a WakeupRequest, or the network time the node's next timer."""


@dataclass(frozen=True)
class Breakpoint:
    """Block the node at a round's `count`-th event of `kind`, or own stored vote, until Resume."""

    round_number: int
    kind: str
    count: int = 1
    pass_number: int | None = None


@dataclass(frozen=True)
class SetBreakpoints:
    breakpoints: tuple[Breakpoint, ...]


@dataclass(frozen=True)
class Resume:
    """Continue after a BreakpointHit."""


@dataclass(frozen=True)
class SetForgery:
    round_number: int
    forgery: GatewayForgery


@dataclass(frozen=True)
class PrepareRound:
    """Compute the round's plan now. A deployed leader does so long before the deadline."""


@dataclass(frozen=True)
class StatusRequest:
    """Asks for a NodeStatus."""

    includes_learning: bool = False


@dataclass(frozen=True)
class WakeupRequest:
    due_s: float


@dataclass(frozen=True)
class BreakpointHit:
    breakpoint: Breakpoint


@dataclass(frozen=True)
class NodeEvent:
    """`time_s` is the network time."""

    kind: str
    fields: dict[str, Any]
    time_s: float


@dataclass(frozen=True)
class NodeStatus:
    """`wait_reason` and `learning`, the committed state, are a cloud node's."""

    attempt: int
    wait_reason: str | None
    counters: dict[str, int]
    cpu_s: float
    learning: LearningState | None = None
    is_release_pending: bool = False  # as a gateway tells its sensors
    has_pending_updates: bool = False  # of a leader, to its gateways
