"""Flips a stored bit of a stopped node, and finds damaged rows without the product's code."""

import sqlite3
import zlib
from contextlib import closing

STORE_FILE_NAME = "node.sqlite3"


def read_tables(connection):
    """Return the (key, value, checksum) rows of each table."""
    names = [name for (name,) in connection.execute("SELECT name FROM sqlite_master WHERE type = 'table'")]
    return {
        name: connection.execute(f'SELECT key, value, checksum FROM "{name}" WHERE length(value)').fetchall()
        for name in names
    }


def flip_stored_bit(state_directory, generator):
    """Damage one row of a random table, and return (table, key), or None for an empty store."""
    if not (state_directory / STORE_FILE_NAME).exists():
        return None
    with closing(sqlite3.connect(state_directory / STORE_FILE_NAME)) as connection, connection:
        if not (tables := [pair for pair in read_tables(connection).items() if pair[1]]):
            return None
        table, rows = generator.choice(tables)
        key, value, _ = generator.choice(rows)
        damaged = bytearray(value)
        damaged[generator.randrange(len(damaged))] ^= 1 << generator.randrange(8)
        connection.execute(f'UPDATE "{table}" SET value = ? WHERE key = ?', (damaged, key))
    return table, key


def find_damaged_rows(state_directory):
    with closing(sqlite3.connect(state_directory / STORE_FILE_NAME)) as connection:
        return [
            (table, key)
            for table, rows in read_tables(connection).items()
            for key, value, checksum in rows
            if checksum != zlib.crc32(f"{table} {key}".encode() + value)
        ]
