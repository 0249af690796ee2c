"""Skips a step that clearly harms the secret trusted clips, while the filter is strict.

With many districts silent, a late attack can do more harm in the few rounds before its reputation runs out
than the rest of the schedule can repair. The skipped round's scores still count, so the attackers lose their
weight while the mask stands still.
"""

from maskvote.model.clips import LabelledClips
from maskvote.model.evaluation import compute_ranking_error
from maskvote.model.mask import Publication, get_kept_shares
from maskvote.model.network import compute_scores
from maskvote.model.settings import TrainingSettings
from maskvote.release.gate import split_trusted_clips

MIN_VETO_STRICTNESS = 0.5
# The ranking error, in percent, may rise this far above its lowest value, for 200 clips. Honest steps move it
# by about 1, so a margin of 0.8 can skip most of a schedule (journal/thin-coverage.md).
VETO_MARGIN, REFERENCE_CLIP_COUNT = 1.6, 200


def evaluate_step(
    settings: TrainingSettings,
    current: Publication,
    candidate: Publication,
    trusted: LabelledClips,
    lowest_error: float | None,
) -> tuple[bool, float]:
    """Return (whether to skip the step to `candidate`, the next `lowest_error`). A step that lowers the error
    is always taken."""
    clips = split_trusted_clips(trusted)[1]
    current_error, error = (
        compute_ranking_error(
            compute_scores(settings, get_kept_shares(settings, publication.levels), clips.features),
            clips.labels,
        )
        for publication in (current, candidate)
    )
    lowest_error = current_error if lowest_error is None else min(lowest_error, current_error)
    margin = VETO_MARGIN * (REFERENCE_CLIP_COUNT / len(clips)) ** 0.5
    return error > max(current_error, lowest_error + margin), lowest_error
