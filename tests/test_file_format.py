from dataclasses import replace
from pathlib import Path

import pytest

from maskvote.errors import InputError
from maskvote.file_format import FileFormat, Migration

FORMAT = FileFormat("example", b"EXAMPLE", 1, list[str], 100)
BODY = ["first", "second"]
DATA = FORMAT.encode_body(BODY)


def test_file_round_trips(tmp_path):
    (tmp_path / "file").write_bytes(DATA)
    assert FORMAT.load_body(tmp_path / "file") == BODY


def test_every_truncation_and_changed_byte_is_refused():
    for index in range(len(DATA)):
        for damaged in (DATA[:index], DATA[:index] + bytes([DATA[index] ^ 1]) + DATA[index + 1 :]):
            with pytest.raises(InputError, match=r"^file: (not a maskvote example|.*checksum)"):
                FORMAT.decode_body(damaged, "file")


def test_intact_file_of_another_version_or_type_is_refused():
    with pytest.raises(InputError, match="has format 2, expected 1"):
        FORMAT.decode_body(replace(FORMAT, version=2).encode_body(BODY), "file")
    with pytest.raises(InputError, match="damaged: Expected `str`"):
        FORMAT.decode_body(FORMAT.encode_body([1]), "file")


def test_earlier_version_is_migrated():
    migration = Migration(list[str], lambda names: [int(name) for name in names])
    later = FileFormat("example", b"EXAMPLE", 2, list[int], 100, {1: migration})
    assert later.decode_body(FORMAT.encode_body(["7"]), "file") == [7]
    assert later.decode_body(later.encode_body([8]), "file") == [8]
    with pytest.raises(InputError, match="damaged: invalid literal"):
        later.decode_body(DATA, "file")
    with pytest.raises(InputError, match="has format 3, expected 1 or 2; a later release"):
        later.decode_body(replace(later, version=3).encode_body([8]), "file")


def test_size_limit_applies_to_files_and_devices(tmp_path):
    (tmp_path / "file").write_bytes(bytes(101))
    for path in (tmp_path / "file", Path("/dev/zero")):
        with pytest.raises(InputError, match="larger than 100 bytes"):
            FORMAT.load_body(path)
