"""The format version of each table's rows, and the migration of rows that an earlier release wrote."""

import hashlib
from collections.abc import Callable, Sequence

import msgspec

from maskvote.errors import StorageError
from maskvote.runtime.store import Store, scan_intact_rows

FORMAT_TABLE = "table_formats"
FORMAT_COPY_COUNT = 2  # No peer could repair this row.

RowMigration = Callable[[int, bytes], bytes | None]


def keep_row(_: int, value: bytes) -> bytes:
    """The next format only appends fields that have defaults, or has other tables beside this one."""
    return value


def migrate_table(store: Store, table: str, migrations: Sequence[RowMigration] = ()) -> None:
    """Bring the rows of `table` to format 1 + len(migrations). Call it at start, before the first read.

    `migrations[n](key, value)` converts a row from format n + 1 to n + 2, or returns None to delete it. It
    may use other tables, but must not sync: the rows and their format become durable in the same later sync,
    so a crash at any point leaves one format throughout. A damaged row stays damaged.
    """
    current_format = 1 + len(migrations)
    first_key = int.from_bytes(hashlib.sha256(table.encode()).digest()[:7]) * FORMAT_COPY_COUNT
    copies, damaged_keys = scan_intact_rows(store, FORMAT_TABLE, first_key, first_key + FORMAT_COPY_COUNT)
    if damaged_keys and not copies:
        raise StorageError(f"the format number of table {table!r} in state_directory is damaged")
    stored_format = int(copies[0][1]) if copies else 1
    if stored_format > current_format:
        raise StorageError(
            f"table {table!r} in state_directory has format {stored_format}, which a later release wrote; "
            f"this release reads formats up to {current_format}"
        )
    for migrate_row in migrations[stored_format - 1 :]:
        _convert_rows(store, table, migrate_row)
    if current_format > 1 and (stored_format, len(copies)) != (current_format, FORMAT_COPY_COUNT):
        for key in range(first_key, first_key + FORMAT_COPY_COUNT):
            store.put(FORMAT_TABLE, key, b"%d" % current_format)


def repair_format_row(store: Store, key: int) -> None:
    """Rewrite a damaged row of FORMAT_TABLE from its copy."""
    first_key = key - key % FORMAT_COPY_COUNT
    for _, value in scan_intact_rows(store, FORMAT_TABLE, first_key, first_key + FORMAT_COPY_COUNT)[0]:
        store.put(FORMAT_TABLE, key, value)


def _convert_rows(store: Store, table: str, migrate_row: RowMigration) -> None:
    for key, value in scan_intact_rows(store, table)[0]:
        try:
            converted = migrate_row(key, value)
        except (ValueError, msgspec.DecodeError) as error:
            raise StorageError(f"cannot migrate row {key} of table {table!r}: {error}") from error
        if converted is None:
            store.delete(table, key, key + 1)
        else:
            store.put(table, key, converted)
