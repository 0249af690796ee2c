"""Background verification of every stored row, so that damage is found while a peer still has a copy."""

from collections.abc import Callable

from maskvote.runtime.host import Host
from maskvote.runtime.migrations import FORMAT_TABLE, repair_format_row
from maskvote.runtime.store import FIRST_ROW, LOST_COMMITS_ROW, RowId

BATCH_SIZE_BYTES = 2**20
BATCH_INTERVAL_S = 0.05


def record_damage(host: Host, table: str, key: int) -> None:
    host.counters["damaged_rows"] += 1
    host.record_event("row_damaged", table=table, key=key)


def start_scrubbing(
    host: Host, handle_damage: Callable[[str, int], None], pass_interval_s: float | None = None
) -> None:
    """Call `handle_damage(table, key)` for each damaged row, in every pass until it is rewritten or deleted.

    The first pass starts at once. A pass reads the file from the medium and then verifies its rows, each at
    20 MiB/s at most.
    """

    def verify_batch(start: RowId) -> None:
        damaged_rows, next_row = host.store.verify_rows(start, BATCH_SIZE_BYTES)
        for table, key in damaged_rows:
            record_damage(host, table, key)
            if table == FORMAT_TABLE:
                repair_format_row(host.store, key)
            elif (table, key) != LOST_COMMITS_ROW:  # The node catches up, as it does from an old disk.
                handle_damage(table, key)
        delay_s = (pass_interval_s or host.scrub_interval_s) if next_row is None else BATCH_INTERVAL_S
        host.clock.call_later(delay_s, lambda: verify_batch(next_row or FIRST_ROW))

    host.clock.call_later(0, lambda: verify_batch(FIRST_ROW))
