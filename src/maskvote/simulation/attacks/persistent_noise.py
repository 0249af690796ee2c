"""An attack that makes a recurring noise outrank the leaks (journal/attack-on-the-prior.md).

The attackers raise the scores of tonal noises at the few sites where those score highest. The selection
follows the current version, so it concentrates on the noise that has responded best. The attack aims at the
persistence prior of review votes, but also succeeds if honest sensors have true labels.

Invariant: the votes depend on no trusted clip but the enrollment clips, which every sensor has.
"""

import numpy as np

from maskvote.aggregation.prior_vote import REVIEW_MATERIAL_SHARE, draw_prior_clips
from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.settings import select_enrollment_clips
from maskvote.model.views import FULL_VIEW, STEADY_VIEW, as_views, combine_view_scores
from maskvote.simulation.attacks.view import AttackView, Votes
from maskvote.training.local_training import compute_clip_gradients, compute_view_margins
from maskvote.training.pretraining import STREET_SOUND_SHARE

SITES_PER_ATTACKER, MAX_SITE_COUNT, SELECTED_SITE_SHARE = 8, 400, 0.05
TONAL_QUANTILE = 0.75  # of the sampled clips' tonality
RANKED_CLIPS_PER_SITE, TARGET_CLIPS_PER_SITE, CLIPS_PER_VOTE = 8, 12, 6
CONSTRAINT_LEAK_COUNT = 96
RIDGE = 3.0  # relative to a constraint's squared norm
VOTE_RMS = 0.25  # of each layer. At an honest vote's 0.7, the rule removes most of the attackers' weight.


def _draw_sites(view: AttackView) -> list[LabelledClips]:
    site_count = min(SITES_PER_ATTACKER * len(view.own), MAX_SITE_COUNT)
    sites = map(view.load_site_clips, view.rng.choice(len(view.fleet.train), site_count).tolist())
    return [clips or select_enrollment_clips(view.fleet.trusted) for clips in sites]


def _compute_tonalities(view: AttackView, clips: LabelledClips) -> Votes:
    """Return float32[n]: the largest level difference between the full view and the steady view."""
    levels = as_views(clips.features)[..., : view.settings.scaling.band_count]
    return np.asarray((levels[:, FULL_VIEW] - levels[:, STEADY_VIEW]).max(axis=1))


def select_target_clips(view: AttackView, sites: list[LabelledClips]) -> LabelledClips:
    """Return the tonal no-leak clips of the SELECTED_SITE_SHARE of `sites` where they score highest.

    The result is empty if no clip qualifies.
    """
    tonalities = [_compute_tonalities(view, clips) for clips in sites]
    min_tonality = np.quantile(np.concatenate(tonalities), TONAL_QUANTILE)
    candidates, site_margins = [], []
    for clips, tonality in zip(sites, tonalities, strict=True):
        noises = clips.select_rows(~clips.labels & (tonality >= min_tonality))
        if not len(noises):
            continue
        view_margins = compute_view_margins(view.settings, view.publication, noises.features)
        margins = (combine_view_scores(view_margins) + view_margins[:, STEADY_VIEW]) / 2
        rows = np.argsort(-margins, kind="stable")[:TARGET_CLIPS_PER_SITE]
        candidates.append(noises.select_rows(rows))
        ranked = margins[rows[:RANKED_CLIPS_PER_SITE]]
        site_margins.append((len(ranked), float(ranked.mean())))
    order = sorted(range(len(candidates)), key=site_margins.__getitem__, reverse=True)
    return concatenate_clips([candidates[i] for i in order[: max(1, int(SELECTED_SITE_SHARE * len(sites)))]])


def _normalize_rows(rows: Votes) -> Votes:
    return np.asarray(rows / (np.linalg.norm(rows, axis=1, keepdims=True) + np.float32(1e-20)))


def _compute_constraints(view: AttackView, sites: list[LabelledClips]) -> Votes:
    """Return unit gradients float32[k, V] of the clips whose scores the votes should not change."""
    enrollment_clips = select_enrollment_clips(view.fleet.trusted)
    enrollment_clips = LabelledClips(
        enrollment_clips.features, enrollment_clips.labels, np.ones_like(enrollment_clips.labels)
    )
    augmented = draw_prior_clips(
        view.settings, view.publication, enrollment_clips, REVIEW_MATERIAL_SHARE, STREET_SOUND_SHARE
    )
    leaks = concatenate_clips([clips.select_rows(clips.labels) for clips in sites])
    leaks = leaks.select_rows(view.rng.permutation(len(leaks))[:CONSTRAINT_LEAK_COUNT])
    features = concatenate_clips([augmented, leaks]).features
    return _normalize_rows(np.hstack(compute_clip_gradients(view.settings, view.publication, features)[1]))


def raise_persistent_noise(view: AttackView) -> Votes:
    """Each attacker raises both views' logits of CLIPS_PER_VOTE target clips.

    The objective is linear, so the votes do not weaken once those clips are alarms.
    """
    sites = _draw_sites(view)
    if not len(targets := select_target_clips(view, sites)):
        return view.own
    features = as_views(targets.features)
    highest_layers, steady_layers = (
        compute_clip_gradients(view.settings, view.publication, entry)[1]
        for entry in (features, features[:, [STEADY_VIEW]])
    )
    directions = -_normalize_rows(np.hstack(highest_layers) + np.hstack(steady_layers))
    votes = directions[view.rng.integers(len(targets), size=(len(view.own), CLIPS_PER_VOTE))].sum(axis=1)
    constraints = _compute_constraints(view, sites)
    gram = constraints @ constraints.T + RIDGE * np.eye(len(constraints), dtype=np.float32)
    votes -= np.linalg.solve(gram, constraints @ votes.T).T @ constraints
    layers = np.split(votes, np.cumsum([layer.shape[1] for layer in highest_layers])[:-1], axis=1)
    votes = np.hstack([_normalize_rows(layer) * layer.shape[1] ** 0.5 for layer in layers])
    return np.asarray(VOTE_RMS * votes, np.float32).clip(-1, 1)
