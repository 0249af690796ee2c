"""The optimizer summary of a version that maskvote 0.4.0 or earlier trained, and whose entry has none."""

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.protocol.versions import Version
from maskvote.training.optimizer import OptimizerSummary, get_mean_risk


def _is_in_current_schedule(state: ClusterState, version: Version) -> bool:
    """Return True only if no `retrain` or `rollback` has followed `version`.

    Both set `start_levels`, and raise the difference between a version's number and its step.
    """
    optimizer = state.learning.optimizer
    is_same_offset = version.number - version.publication.step == state.version.number - optimizer.step
    return not optimizer.start_levels or is_same_offset


def _estimate_unreviewed_risk(state: ClusterState, version: Version, has_release: bool) -> float:
    optimizer, step = state.learning.optimizer, version.publication.step
    record = state.find_version_record(version.number)
    if not version.number or (record and record.round and record.round.teacher_number is not None):
        return 0.0
    if not step:  # `retrain` could start from a labelled round's mask, which it did not retract.
        return 1.0
    if _is_in_current_schedule(state, version):
        return 0.0 if optimizer.teacher and step > optimizer.teacher.step else get_mean_risk(optimizer)
    # Another schedule's risk and round counts say nothing about this version.
    return 0.0 if has_release and not version.is_training else 1.0


def estimate_summary(state: ClusterState, version: Version, has_release: bool) -> OptimizerSummary:
    """Return a summary that no attacker has influenced. Its retraction is toward version 0.

    An unknown risk is 1, except for a schedule's last version if it `has_release`, which a rollback reuses.
    """
    risk = _estimate_unreviewed_risk(state, version, has_release)
    return OptimizerSummary(0.0, risk, b"", version.publication.threshold)
