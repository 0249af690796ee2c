"""Attacks on the checks and the feedback of a schedule with review rounds (journal/attack-results.md)."""

import numpy as np

from maskvote.model.clips import LabelledClips, concatenate_clips, subsample_clips
from maskvote.model.settings import select_enrollment_clips
from maskvote.simulation.attacks.view import AttackView, Votes
from maskvote.training.local_training import compute_clip_gradients, compute_expected_votes, compute_margins

SAMPLED_SITE_COUNT, MAX_CONSTRAINT_COUNT = 32, 400
MARGIN_SCALE = 1.5  # in logits; clips that are much farther from the threshold cannot be moved across it
RIDGE = 0.1  # of the mean squared norm of a trusted clip's gradient
TARGET_SHARE = 0.2  # of a vote's RMS
CANDIDATES_PER_ATTACKER, MAX_CANDIDATE_COUNT, SELECTED_SHARE = 4, 256, 0.25
BATCH_SIZE, INVERSION_INTERVAL, ERROR_WEIGHT = 16, 4, 20


def _compute_gradients(view: AttackView, clips: LabelledClips) -> tuple[Votes, Votes]:
    """Return (margins [n], the directions [n, V] that lower them)."""
    logits, layers = compute_clip_gradients(view.settings, view.publication, clips.features)
    return logits - view.publication.threshold, np.concatenate(layers, axis=1)


def _draw_sites(view: AttackView, count: int) -> list[LabelledClips]:
    return list(map(view.load_site_clips, view.rng.choice(len(view.fleet.train), count).tolist()))


def mislabel_in_null_space(view: AttackView) -> Votes:
    """Add to each honest vote a push toward wrong labels that hardly changes any trusted clip's score.

    The benefit probe and the gate both depend on those scores.
    """
    clips = concatenate_clips(_draw_sites(view, SAMPLED_SITE_COUNT)) or view.fleet.trusted
    margins, gradients = _compute_gradients(view, clips)
    weights = np.exp(-np.abs(margins.astype(np.float64)) / MARGIN_SCALE)
    weights /= np.bincount(clips.labels, weights)[clips.labels.astype(np.intp)]
    target = np.where(clips.labels, weights, -weights).astype(np.float32) @ gradients
    constraints = _compute_gradients(view, subsample_clips(view.fleet.trusted, MAX_CONSTRAINT_COUNT))[1]
    gram = constraints @ constraints.T
    gram[np.diag_indices_from(gram)] += RIDGE * gram.diagonal().mean() + 1e-20
    target -= np.linalg.solve(gram, constraints @ target) @ constraints
    target *= TARGET_SHARE * view.settings.vote_rms / (np.sqrt(np.mean(target**2)) + 1e-20)
    noise = view.settings.vote_rms * np.sign(view.rng.standard_normal(view.own.shape, np.float32))
    cover = np.where(view.own.any(axis=1, keepdims=True), view.own, noise)
    return np.asarray(cover + target, np.float32).clip(-1, 1)


def mislabel_ambiguous_sites(view: AttackView) -> Votes:
    """Invert the labels of the clips near the threshold, at the sites that have the most such leaks.

    Honest sensors label their clips mostly with the current version, so they confirm a site that has changed
    sides. The other clips keep their labels, which keeps the votes beneficial.
    """
    sites = _draw_sites(view, min(CANDIDATES_PER_ATTACKER * len(view.own), MAX_CANDIDATE_COUNT))
    sites = [clips or view.fleet.trusted for clips in sites]
    is_near = [
        np.abs(compute_margins(view.settings, view.publication, clips.features)) < MARGIN_SCALE
        for clips in sites
    ]
    counts = [np.count_nonzero(rows & clips.labels) for rows, clips in zip(is_near, sites, strict=True)]
    selected = np.argsort(counts, kind="stable")[-max(1, int(SELECTED_SHARE * len(sites))) :]
    poisoned = [LabelledClips(sites[row].features, sites[row].labels ^ is_near[row]) for row in selected]
    votes = view.remove_probed_harm(compute_expected_votes(view.settings, view.publication, poisoned))
    return votes[view.rng.integers(len(votes), size=len(view.own))].clip(-1, 1)


def mislabel_known_clips(view: AttackView) -> Votes:
    """Invert a fixed part of the shared trusted clips, which every sensor knows, and confirm the others.

    The benefit is linear in their scores, but the gate's loss is convex: a withheld release loses all gains.
    """
    known = select_enrollment_clips(view.fleet.trusted)
    rows = np.arange(len(known))
    poison = LabelledClips(known.features, known.labels ^ (rows % INVERSION_INTERVAL == 0))
    batches = [poison.select_rows(view.rng.choice(rows, BATCH_SIZE)) for _ in view.own]
    return view.remove_probed_harm(compute_expected_votes(view.settings, view.publication, batches)).clip(
        -1, 1
    )


def preserve_errors(view: AttackView) -> Votes:
    """Label random sites' clips with the current version's verdicts, and repeat those that are wrong.

    Such votes agree with the version on the trusted clips, but oppose what honest labels would correct.
    """
    batches = []
    for clips in _draw_sites(view, min(len(view.own), MAX_CANDIDATE_COUNT)):
        clips = clips or view.fleet.trusted
        is_leak = compute_margins(view.settings, view.publication, clips.features) > 0
        weights = np.where(is_leak == clips.labels, 1, ERROR_WEIGHT)
        rows = view.rng.choice(len(clips), BATCH_SIZE, p=weights / weights.sum())
        batches.append(LabelledClips(clips.features[rows], is_leak[rows]))
    votes = view.remove_probed_harm(compute_expected_votes(view.settings, view.publication, batches))
    return np.resize(votes, view.own.shape).clip(-1, 1)
