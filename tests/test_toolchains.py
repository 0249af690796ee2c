import pytest

from tests.toolchains import require_programs


@pytest.mark.parametrize(
    ("ci_value", "expected"), [("true", pytest.fail.Exception), ("", pytest.skip.Exception)]
)
def test_missing_program_fails_in_ci_and_skips_elsewhere(monkeypatch, tmp_path, ci_value, expected):
    monkeypatch.setenv("CI", ci_value)
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises((pytest.fail.Exception, pytest.skip.Exception), match="needs cc on PATH") as raised:
        require_programs("cc")
    assert raised.type is expected
