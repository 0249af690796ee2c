import pytest

from maskvote.cli.export import ExportFormat, run_export_command
from maskvote.errors import InputError
from maskvote.model.model_file import save_model
from tests.recordings.clip_files import create_model


@pytest.fixture
def model_path(tmp_path):
    save_model(tmp_path / "model.maskvote", create_model())
    return tmp_path / "model.maskvote"


def test_writes_and_lists_only_the_selected_format(model_path, tmp_path, capsys):
    run_export_command(model_path, tmp_path / "a" / "b", [ExportFormat.ONNX])
    assert list((tmp_path / "a" / "b").iterdir()) == [tmp_path / "a" / "b" / "model.onnx"]
    assert capsys.readouterr().out == f"{tmp_path / 'a' / 'b' / 'model.onnx'}\n"


def test_output_directory_must_not_be_a_file(model_path):
    with pytest.raises(InputError, match=r"output_directory .*model\.maskvote: cannot write"):
        run_export_command(model_path, model_path)
