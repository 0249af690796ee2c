"""Attacks that make the teacher wrong about whole sites, which a review round's site prior then confirms.

Each attacker casts the review vote of a random site with wrong labels. The votes are as varied as honest
ones, and do no harm on any benefit probe.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.model.settings import select_enrollment_clips
from maskvote.simulation.attacks.view import AttackView, Votes
from maskvote.training.local_training import compute_margins
from maskvote.training.review_votes import Site, Teachers, compute_review_votes
from maskvote.training.shared_sounds import select_shared_sounds

FALSE_LEAK_SHARE = 0.5
MAX_DRAW_COUNT = 200  # per attacker, in search of a site with the required label


def _draw_site(view: AttackView, candidates: NDArray[np.intp], label: bool) -> LabelledClips:
    """Return the clips of one of the sensors `candidates` that has `label`, or else the trusted clips."""
    for index in view.rng.choice(candidates, MAX_DRAW_COUNT).tolist():
        if label in view.get_site_labels(index):
            return view.load_site_clips(index)
    return view.fleet.trusted.select_rows(view.rng.permutation(len(view.fleet.trusted)))


def _vote_on_relabelled_sites(
    view: AttackView,
    candidates: NDArray[np.intp],
    label: bool,
    relabel: Callable[[LabelledClips], NDArray[np.bool_]],
) -> Votes:
    settings, teachers, sites = view.settings, Teachers(view.publication, view.publication), []
    enrollment_clips = select_enrollment_clips(view.fleet.trusted)
    for index in view.sensor_indexes.tolist():
        clips = _draw_site(view, candidates, label)
        sounds = select_shared_sounds(settings.scaling, enrollment_clips, index + view.round_number)
        sites.append(Site(index, clips.features, relabel(clips).astype(np.int8), sounds))
    votes = compute_review_votes(settings, view.publication, teachers, sites)
    return view.remove_probed_harm(votes).clip(-1, 1)


def hide_sites(view: AttackView) -> Votes:
    """No clip of a leaking site on the target material is a leak."""
    targets = np.flatnonzero(view.mark_target_sensors())
    return _vote_on_relabelled_sites(view, targets, True, lambda clips: np.zeros_like(clips.labels))


def raise_site_alarms(view: AttackView) -> Votes:
    """The FALSE_LEAK_SHARE of a site's no-leak clips with the highest scores are leaks."""

    def relabel_clips(clips: LabelledClips) -> NDArray[np.bool_]:
        margins = compute_margins(view.settings, view.publication, clips.features)
        return np.asarray(
            clips.labels | (margins > np.quantile(margins[~clips.labels], 1 - FALSE_LEAK_SHARE))
        )

    return _vote_on_relabelled_sites(view, np.arange(len(view.fleet.train)), False, relabel_clips)
