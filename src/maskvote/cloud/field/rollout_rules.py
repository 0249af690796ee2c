"""The alarm rules that apply while too few sensors have reported with a release (journal/rollout-rule.md)."""

import numpy as np
from msgspec.structs import replace

from maskvote.cloud.field.tables import AlarmPolicy, TrustedScores
from maskvote.field.nights import DEFERRING_RULE, THRESHOLD_BIN, compute_score_bins
from maskvote.field.operating_point import get_threshold_limits
from maskvote.model.clips import LabelledClips
from maskvote.model.model_file import Model, predict_clips

# Beyond these shares of errors, a label of the trusted clips does not describe the release's scores.
MAX_FALSE_POSITIVE_SHARE, MAX_MISSED_LEAK_SHARE = 0.15, 0.5
MIN_NEGATIVE_SHARE = 0.2  # Fewer clips that a release calls quiet are its errors, and no usual background.
ROLLOUT_NOTE = "new alarms wait until most sensors have reported with this release, unless they are loud"
PARTIAL_SAMPLE_NOTE = (
    "too few sensors have reported with this release to lower the earlier release's threshold"
)


def score_trusted_clips(model: Model, trusted: LabelledClips) -> TrustedScores:
    """Runs in the worker process. A label that the release contradicts is not used.

    Otherwise leaks that are labelled `no_leak` would count as the usual background, and quiet sensors alarm.
    """
    bins = compute_score_bins(predict_clips(model, trusted.features)[0], model.publication.threshold)
    is_leak, is_no_leak, is_positive = trusted.labels, ~trusted.labels, bins > THRESHOLD_BIN
    if (is_no_leak & is_positive).sum() > MAX_FALSE_POSITIVE_SHARE * is_no_leak.sum():
        is_no_leak = ~is_positive & ((~is_positive).mean() >= MIN_NEGATIVE_SHARE)
    if (is_leak & ~is_positive).sum() > MAX_MISSED_LEAK_SHARE * is_leak.sum():
        is_leak = is_positive
    return TrustedScores(model.version, bins[is_leak].tobytes(), bins[is_no_leak].tobytes())


def build_provisional_policy(policy: AlarmPolicy, release_number: int) -> AlarmPolicy:
    """Return the policy for a release that `policy` was not derived for.

    Invariant: each district's threshold is at least that of `policy`, for the sensors that score with the
    earlier release, and at least the highest one that the new release can get. So it adds no false alarm.
    """
    rule, offsets, scores = DEFERRING_RULE, {}, policy.trusted_scores
    if scores is not None and scores.release_number == release_number:
        rule = replace(rule, threshold_bin=_get_highest_limit(scores))
        excess = policy.rule.threshold_bin - rule.threshold_bin
        if policy.offsets:
            offsets = {district: max(0, excess + offset) for district, offset in policy.offsets.items()}
        else:
            rule = replace(rule, threshold_bin=max(rule.threshold_bin, policy.rule.threshold_bin))
    return replace(policy, rule=rule, estimated_per_1000=None, note=ROLLOUT_NOTE, offsets=offsets)


def keep_stricter_thresholds(previous: AlarmPolicy, derived: AlarmPolicy) -> AlarmPolicy:
    """Return `derived` with no threshold below that of `previous`, as far as the release's limit allows.

    Lying sensors never sleep, so they may be most of the few that have reported.
    """
    assert derived.trusted_scores is not None
    limit_bin, offsets = _get_highest_limit(derived.trusted_scores), {}
    for district, offset in derived.offsets.items():
        lowest_bin = min(previous.rule.threshold_bin + previous.offsets.get(district, 0), limit_bin)
        offsets[district] = max(offset, lowest_bin - derived.rule.threshold_bin)
    return replace(derived, offsets=offsets, note=PARTIAL_SAMPLE_NOTE)


def _get_highest_limit(scores: TrustedScores) -> int:
    return get_threshold_limits(np.frombuffer(scores.leak_bins, np.uint8))[-1]
