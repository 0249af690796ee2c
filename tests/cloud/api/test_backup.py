import pytest

from maskvote.cloud.api.backup import BACKUP_FORMAT, Backup, encode_backup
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
