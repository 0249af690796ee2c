"""The log's parts for review rounds, and when a schedule's round counts change (cohorts.md).

A self-trained model has one phase of review rounds, whatever the labels, and no teacher is stored or sent.
For the recipe `teacher`, these situations change the kinds of round:

- No label is imported: the first round is a labelled one, and its share of voters stands for the sensors' own
  labels. Those count as having no leak.
- At most a third of that round's answers are votes: they could all be attackers'. The other rounds are review
  rounds, with the schedule's first version as the teacher.
- That round has only abstentions, or a later labelled round has for 8 periods: a version with the source
  `no_labels` ends it, and the review starts. P4's gateways and turnout are still required.
- Labels arrive during labelled rounds: the remaining rounds are divided again.
- Labels arrive during a review: their sensors use them at once. If the teacher had no labelled round, those
  rounds start now, and another review follows.
- `rollback` during a review: the teacher is withdrawn. The target gives the teacher, or the labelled rounds
  resume from it.

The teacher is in the log and in backups. A sensor downloads it with its first review vote, and its 8 shared
clips too if the trusted clips have changed since `init`. The plan's estimates and checks include both.
"""

from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from maskvote.aggregation.rounds import LearningState, update_teacher
from maskvote.model.settings import TrainingSettings
from maskvote.protocol.registry import ClusterParameters, Fleet
from maskvote.protocol.review_messages import Teacher
from maskvote.protocol.round_quorum import MIN_TURNOUT, Turnout
from maskvote.training.cohort import NO_LEAK_STRATUM, STRATUM_COUNT, UNCONFIRMED_STRATUM
from maskvote.training.optimizer import adopt_retraction, retract_publication
from maskvote.training.round_counts import RoundCounts, choose_round_counts

# Either may be absent. The second is the index of the last change of the trusted clips.
REVIEW_PART, SHARED_CLIPS_PART = "review", "shared_clips_number"


class ReviewState(msgspec.Struct, frozen=True):
    """`teacher` is that of the open round, or None unless it is a review round that needs one.

    `local_label_share` of the sensors without an imported label have labels of their own. It is None unless
    the schedule's first round has measured it. The labelled rounds began at `start_step`.
    """

    teacher: Teacher | None = None
    local_label_share: float | None = None
    start_step: int = 0

    def adopt_teacher(
        self, learning: LearningState, version_number: int, parameters: ClusterParameters
    ) -> "ReviewState":
        """An unchanged teacher keeps its number, so that no sensor downloads it again."""
        needs_teacher = not (learning.is_finished or parameters.settings.is_self_trained)
        publication = learning.optimizer.teacher if needs_teacher else None
        if self.teacher is not None and self.teacher.publication == publication:
            return self
        return replace(
            self, teacher=publication and Teacher(version_number, publication, parameters.signed_model_id)
        )


class FittedRounds(NamedTuple):
    parameters: ClusterParameters
    review: ReviewState


def choose_fleet_round_counts(
    fleet: Fleet, local_label_share: float, round_count: int | None, is_self_trained: bool = False
) -> RoundCounts:
    """The cloud cannot see whether local labels have leaks, so it assumes that they have none."""
    sizes = np.bincount(fleet.get_strata()[~fleet.get_revoked()], minlength=STRATUM_COUNT)
    local_count = round(local_label_share * sizes[UNCONFIRMED_STRATUM])
    sizes[[UNCONFIRMED_STRATUM, NO_LEAK_STRATUM]] += [-local_count, local_count]
    return choose_round_counts(sizes, round_count, is_self_trained)


def lacks_imported_labels(fleet: Fleet) -> bool:
    counts = choose_fleet_round_counts(fleet, 0.0, None)
    return counts.review == counts.total


def is_schedule_start(learning: LearningState) -> bool:
    return learning.optimizer.step == 0 and learning.optimizer.teacher is None


def estimate_local_label_share(turnout: Turnout) -> float:
    """Attackers can give up to MIN_TURNOUT of a round's answers, so no smaller share shows any labels."""
    share = turnout.vote_count / max(1, turnout.vote_count + turnout.abstention_count)
    return share if share > MIN_TURNOUT else 0.0


def fit_round_counts(
    parameters: ClusterParameters,
    fleet: Fleet,
    learning: LearningState,
    review: ReviewState,
    has_new_labels: bool = False,
) -> FittedRounds:
    """Divide the rest of an unfinished schedule between the kinds of round. At least one remains."""
    settings, step, teacher = parameters.settings, learning.optimizer.step, learning.optimizer.teacher
    if settings.is_self_trained:
        fixed_count = None if parameters.is_round_count_fitted else settings.round_count
        total = max(choose_fleet_round_counts(fleet, 0.0, fixed_count, is_self_trained=True).total, step + 1)
        settings = replace(settings, round_count=total, review_round_count=total)
        return FittedRounds(replace(parameters, settings=settings), review)
    lacks_labels = lacks_imported_labels(fleet)
    if teacher is not None and teacher.step == 0 and has_new_labels and not lacks_labels:
        teacher, review = None, replace(review, start_step=step)
    total, start_step = max(settings.round_count, step + 1), min(review.start_step, step)
    is_fitted = parameters.is_round_count_fitted
    if teacher is not None:
        total = (
            choose_round_counts(np.array([fleet.sensor_count, 0, 0]), None).total
            if is_fitted and not step
            else total
        )
        labelled_count = min(teacher.step, total - 1)
    else:
        # Until a round has shown otherwise, a fleet without imported labels has its own.
        local_share = float(lacks_labels) if review.local_label_share is None else review.local_label_share
        counts = choose_fleet_round_counts(fleet, local_share, None if is_fitted else total - start_step)
        labelled_count = start_step + counts.total - counts.review
        if labelled_count or step > 1:  # A first round that has only counted the local labels is no teacher.
            labelled_count = max(labelled_count, step + (not counts.review))
        total = max(labelled_count + counts.review, step + 1) if is_fitted else total
    settings = replace(settings, round_count=total, review_round_count=total - labelled_count)
    return FittedRounds(replace(parameters, settings=settings), review)


def start_review(settings: TrainingSettings, learning: LearningState) -> LearningState:
    """End the labelled rounds now, whatever their planned number."""
    return update_teacher(replace(settings, review_round_count=settings.round_count), learning)


def adopt_round_counts(
    settings: TrainingSettings, previous: LearningState, result: LearningState
) -> LearningState:
    """Return a round's `result` under the next version's `settings`.

    If the review was due before that round, its voters may all be attackers, so `previous` gives the teacher.
    """
    updated = update_teacher(settings, result)
    was_due = settings.round_count - settings.review_round_count <= previous.optimizer.step
    if was_due and previous.optimizer.teacher is None and updated.optimizer.teacher is not None:
        teacher = retract_publication(settings, previous.optimizer, previous.publication)
        optimizer = replace(updated.optimizer, teacher=teacher, risk_sum=previous.optimizer.risk_sum)
        if optimizer.step > teacher.step:  # No review step will apply the teacher's retraction.
            optimizer = adopt_retraction(settings, previous.optimizer, optimizer)
        publication = replace(updated.publication, levels=optimizer.levels)
        return replace(updated, optimizer=optimizer, publication=publication)
    return updated
