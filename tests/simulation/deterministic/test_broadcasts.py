"""Fault schedules in which every release is broadcast among injected frames."""

from maskvote.protocol.fragment_checks import FragmentChecks
from maskvote.sensor import held_models
from maskvote.simulation.deterministic import broadcasts
from maskvote.simulation.deterministic.schedule import run_schedule
from maskvote.simulation.deterministic.sweep import check_seed


def test_schedules_with_broadcasts_keep_the_promises():
    assert sum(run_schedule(seed, has_broadcasts=True)["broadcast_received"] for seed in range(8)) >= 10


def test_an_unverified_broadcast_is_caught(monkeypatch):
    apply_broadcast = held_models.HeldModels.apply_broadcast

    def apply_unverified(models, sections):
        with monkeypatch.context() as patches:
            patches.setattr(held_models, "is_release_certificate_valid", lambda *_: True)
            return apply_broadcast(models, sections)

    def violates_p2(seed):
        return (check_seed(seed, has_broadcasts=True).failure or "").startswith("ViolationError: P2")

    monkeypatch.setattr(FragmentChecks, "is_fragment_valid", lambda *_: True)  # or few forgeries get that far
    monkeypatch.setattr(broadcasts, "INJECTION_RATE", 0.5)
    with monkeypatch.context() as mutation:
        mutation.setattr(held_models.HeldModels, "apply_broadcast", apply_unverified)
        seed = next(filter(violates_p2, range(100)))
    assert check_seed(seed, has_broadcasts=True).failure is None  # The certificate alone prevents it.
