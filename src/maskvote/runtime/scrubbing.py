"""Background verification of every stored row, so that damage is found while a peer still has a copy."""

from collections.abc import Callable

from maskvote.runtime.host import Host
from maskvote.runtime.migrations import FORMAT_TABLE, repair_format_row
from maskvote.runtime.store import FIRST_ROW, LOST_COMMITS_ROW, RowId

BATCH_SIZE_BYTES = 2**20
BATCH_INTERVAL_S = 0.05
PASS_DURATION_MARGIN = 1.25  # The next pass may be slower than the last by this factor.


def record_damage(host: Host, table: str, key: int) -> None:
    host.counters["damaged_rows"] += 1
    host.record_event("row_damaged", table=table, key=key)


def start_scrubbing(
    host: Host, handle_damage: Callable[[str, int], None], pass_interval_s: float | None = None
) -> None:
    """Call `handle_damage(table, key)` for each damaged row, in every pass until it is rewritten or deleted.

    The first pass starts at once. A pass reads the file from the medium and then verifies its rows, each at
    20 MiB/s, or as much faster as its deadline requires. Invariant: damage is found within the interval, if
    the medium and the event loop can do a pass in half of it.
    """

    def verify_batch(start: RowId, pass_start_s: float, batch_count: int, expected_count: int) -> None:
        damaged_rows, next_row = host.store.verify_rows(start, BATCH_SIZE_BYTES)
        for table, key in damaged_rows:
            record_damage(host, table, key)
            if table == FORMAT_TABLE:
                repair_format_row(host.store, key)
            elif (table, key) != LOST_COMMITS_ROW:  # The node catches up, as it does from an old disk.
                handle_damage(table, key)
        # Damage can follow its read at the start of one pass, and be verified at the end of the next.
        max_duration_s = (pass_interval_s or host.scrub_interval_s) / (2 * PASS_DURATION_MARGIN)
        duration_s = host.clock.get_time_s() - pass_start_s
        if next_row is None:
            delay_s = 2 * PASS_DURATION_MARGIN * (max_duration_s - duration_s)
            host.background.call_later(max(delay_s, BATCH_INTERVAL_S), lambda: start_pass(batch_count))
            return
        due_s = max_duration_s * min(1, batch_count / expected_count)
        host.background.call_later(
            min(max(0, due_s - duration_s), BATCH_INTERVAL_S),
            lambda: verify_batch(next_row, pass_start_s, batch_count + 1, expected_count),
        )

    def start_pass(expected_count: int = 1) -> None:
        """`expected_count` is the previous pass's number of batches."""
        verify_batch(FIRST_ROW, host.clock.get_time_s(), 1, expected_count)

    host.background.call_later(0, start_pass)
