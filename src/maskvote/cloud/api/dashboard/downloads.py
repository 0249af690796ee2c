"""The dashboard's complete lists, as the CSV of `maskvote alarms --csv` and `maskvote suspects --csv`."""

import io
from collections.abc import Iterable, Sequence

from msgspec.structs import astuple

from maskvote.cloud.api.dashboard.page import PAGE_HEADERS
from maskvote.cloud.api.views import SuspectRow, Suspects
from maskvote.cloud.field.views import ALARM_COLUMNS, Alarms, list_alarm_cells
from maskvote.recordings.tables import write_table

DOWNLOAD_NAMES = ("alarms", "suspects")


def get_download_headers(name: str) -> dict[str, str]:
    return PAGE_HEADERS | {
        "Content-Type": "text/csv; charset=utf-8",
        "Content-Disposition": f'attachment; filename="{name}.csv"',
    }


def encode_alarms(alarms: Alarms) -> bytes:
    return _encode_table(ALARM_COLUMNS, list_alarm_cells(alarms))


def encode_suspects(suspects: Suspects) -> bytes:
    return _encode_table(SuspectRow.__struct_fields__, map(astuple, suspects.sensors))


def _encode_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> bytes:
    write_table(text := io.StringIO(), header, rows)
    return text.getvalue().encode("utf-8-sig")  # Without the mark, Excel assumes the system's code page.
