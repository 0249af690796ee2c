import pytest


@pytest.fixture
def no_min_restored_index(monkeypatch):
    """MIN_RESTORED_INDEX would hide a restore that ignores the witnessed index."""
    monkeypatch.setattr("maskvote.cloud.recovery.MIN_RESTORED_INDEX", 0)
