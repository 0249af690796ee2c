"""Users' files exhaust no memory, and their text controls no terminal."""

import json

import pytest

from maskvote.cli.output import print_rows
from maskvote.errors import InputError
from maskvote.recordings import csv_grammar
from maskvote.recordings.tables import read_table

TEXT = "Sjøgata\x1b[2J\x9b2J\x7f\x07"


@pytest.mark.parametrize("is_json", [False, True])
def test_no_control_character_is_printed(capsys, is_json):
    print_rows(["comment"], [[TEXT]], is_json, not is_json)
    output = capsys.readouterr().out
    assert output.replace("\n", "").isprintable() and "Sjøgata" in output
    assert not is_json or json.loads(output) == [{"comment": TEXT}]


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ("a" + "," * 5000, "line 3: the row has over 1000 characters"),
        ("a" + ',,,,"\n"' * 500, "line 3: the row has over 1000 characters"),
        ("\n" * 5000, "5001 lines, expected at most 2000"),
    ],
    ids=["cells", "cells on many lines", "empty lines"],
)
def test_a_file_beyond_a_limit_is_refused(tmp_path, monkeypatch, body, message):
    monkeypatch.setattr(csv_grammar, "MAX_RECORD_LENGTH", 1000)
    monkeypatch.setattr(csv_grammar, "MAX_LINE_COUNT", 2000)
    (tmp_path / "fleet.csv").write_text(f"sensor_id,district_id\nS1,d\n{body}")
    with pytest.raises(InputError, match=message):
        read_table(tmp_path / "fleet.csv", ("sensor_id",))
