import hashlib
import itertools
import random
import tracemalloc

import pytest
from msgspec.structs import replace

from maskvote.cloud.api.backup import BACKUP_FORMAT, Backup, encode_backup
from maskvote.cloud.api.backup_reader import BackupReader
from maskvote.cloud.api.restore_client import open_backup
from maskvote.errors import InputError

BACKUP = Backup(bytes(16), 1.5, 7, b"learning", b"trusted", b"log")
DATA = BACKUP_FORMAT.encode_body(BACKUP)


def test_backup_round_trips():
    assert BACKUP_FORMAT.decode_body(DATA, "file") == BACKUP


@pytest.mark.parametrize("is_truncated", [False, True])
def test_every_truncated_or_changed_backup_is_refused(is_truncated):
    for index, value in enumerate(DATA):
        suffixes = [bytes([value ^ difference]) + DATA[index + 1 :] for difference in range(1, 256)]
        for suffix in [b""] if is_truncated else suffixes:
            with pytest.raises(InputError, match=r"^file: "):
                BACKUP_FORMAT.decode_body(DATA[:index] + suffix, "file")


def test_streamed_backup_decodes():
    pieces = encode_backup(
        Backup(b"cluster", 1.5, 2, b"a", b"b", b""), [b"first", b"", bytes(70_000)], 2, iter([b"one", b"two"])
    )
    expected = Backup(b"cluster", 1.5, 2, b"a", b"b", b"first" + bytes(70_000), [b"one", b"two"])
    assert BACKUP_FORMAT.decode_body(b"".join(pieces), "file") == expected


def read_in_pieces(data, piece_size_bytes):
    reader, pages = BackupReader("file"), []
    for start in range(0, len(data), piece_size_bytes):
        pages += reader.add_data(data[start : start + piece_size_bytes])
    return replace(reader.finish_backup(), reports=pages)


@pytest.mark.parametrize("seed", range(20))
def test_reader_agrees_with_the_decoder_of_whole_files(seed):
    generator = random.Random(seed)

    def draw_bytes():
        return generator.randbytes(generator.choice([0, 1, 255, 256, 70_000]))

    pages = [draw_bytes() for _ in range(generator.choice([0, 1, 15, 16]))]
    version = generator.choice([0, 127, 128, 2**16, 2**32])
    backup = Backup(bytes(16), generator.random(), version, draw_bytes(), draw_bytes(), draw_bytes(), pages)
    streamed = b"".join(encode_backup(backup, [backup.log], len(pages), iter(pages)))
    for data in (BACKUP_FORMAT.encode_body(backup), streamed):
        assert read_in_pieces(data, generator.choice([7, 4096, 2**20])) == backup


def test_reader_refuses_every_truncated_extended_or_changed_backup():
    data = BACKUP_FORMAT.encode_body(replace(BACKUP, reports=[b"one", b"two"]))
    for index, value in enumerate(data):
        changed = [data[:index] + bytes([value ^ 1 << bit]) + data[index + 1 :] for bit in range(8)]
        for content in (data[:index], data + bytes([value]), *changed):
            with pytest.raises(InputError, match=r"^file: "):
                read_in_pieces(content, 50)


def test_reader_fails_only_with_input_errors_behind_a_valid_checksum():
    generator, refused_count = random.Random(0), 0
    for _ in range(3000):
        content = bytearray(BACKUP_FORMAT.encode_body(replace(BACKUP, reports=[b"one"]))[:-32])
        content[generator.randrange(len(content))] = generator.randrange(256)
        data = bytes(content) + hashlib.sha256(content).digest()
        try:
            backup = read_in_pieces(data, 64)
        except InputError:
            refused_count += 1
        else:
            assert repr(backup) == repr(BACKUP_FORMAT.decode_body(data, "file"))
    assert 0 < refused_count < 3000


def test_reading_a_backup_holds_only_a_few_pages(tmp_path):
    with (tmp_path / "backup").open("wb") as file:
        file.writelines(encode_backup(BACKUP, [b"log"], 256, itertools.repeat(bytes(2**18), 256)))
    tracemalloc.start()
    try:
        with open_backup(tmp_path / "backup") as source:
            assert sum(map(len, source.iterate_batches(6))) == 250
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 2**25
