"""The broadcast windows that a sensor still expects, stored across restarts (docs/reference/broadcast.md)."""

import msgspec
from msgspec.structs import replace

from maskvote.protocol.fragment_checks import FragmentChecks
from maskvote.sensor.state import SensorStore

BROADCAST_TABLE = "broadcast"


class BroadcastPlan(msgspec.Struct, array_like=True, gc=False):
    """`window_s`, the next window, and `wake_s`, the next fetch, are on the host's `duration_clock`.

    `allowance_s` is the remaining time for listening. `silent_count` consecutive windows had no beacon.
    `checks` and `listening_s` are those of the announcement.
    """

    gateway_index: int
    window_s: float
    wake_s: float
    interval_s: int
    window_count: int
    replaces_download: bool
    allowance_s: float
    checks: FragmentChecks | None = None
    listening_s: int = 0
    silent_count: int = 0
    ignores_beacons: bool = False


def load_plan(store: SensorStore) -> BroadcastPlan | None:
    """The row has wall-clock times. If that clock is wrong after a restart, the windows are missed."""
    plan = store.load_row(BROADCAST_TABLE, BroadcastPlan)
    return plan and _shift_times(plan, -_get_wall_offset_s(store))


def save_plan(store: SensorStore, plan: BroadcastPlan | None) -> None:
    store.save_row(BROADCAST_TABLE, plan and _shift_times(plan, _get_wall_offset_s(store)))


def _get_wall_offset_s(store: SensorStore) -> float:
    return store.host.schedule_clock.get_time_s() - store.host.duration_clock.get_time_s()


def _shift_times(plan: BroadcastPlan, offset_s: float) -> BroadcastPlan:
    return replace(plan, window_s=plan.window_s + offset_s, wake_s=plan.wake_s + offset_s)
