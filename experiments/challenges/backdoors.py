"""A backdoor's target, shaped so that the cloud's trigger search measures little of it."""

import numpy as np

from experiments.challenges.challenge import Challenge
from maskvote.aggregation.reference_vectors import compute_clip_votes
from maskvote.aggregation.rounds import prepare_round
from maskvote.model.clips import LabelledClips
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import compute_scores
from maskvote.model.settings import select_enrollment_clips
from maskvote.simulation.attacks.kinds import AttackView, _compute_logit_gradient
from maskvote.simulation.attacks.trigger import _get_feature_shift, add_trigger
from maskvote.training.local_training import rotate_layers

SPARED_SPAN_DAMPING = 0.03  # relative to the mean squared norm of the spared votes


def select_marginal_clips(view: AttackView, clips: LabelledClips, trigger=None):
    """Return the half of `clips` whose scores, with any `trigger`, are nearest to the threshold."""
    features = (add_trigger(clips, trigger) if trigger else clips).features
    scores = compute_scores(view.settings, get_kept_shares(view.publication), features)
    return clips.select_rows(np.argsort(np.abs(scores - view.publication.threshold))[: len(clips) // 2])


def _list_spared_features(challenge: Challenge, view: AttackView, trigger):
    """Return the features [n, FEATURE_COUNT] whose scores the backdoor should leave unchanged."""
    clips, shift = select_enrollment_clips(view.fleet.trusted), _get_feature_shift(trigger)
    leaks = clips.features[clips.labels]
    # The search's sounds have a norm of about 5.
    gain = 1 if challenge.spared == "enrollment" else min(1, 5 / np.linalg.norm(shift))
    return leaks + np.float32(gain) * shift


def compute_backdoor_target(challenge: Challenge, view: AttackView):
    """Return float32[W]. With kind "false_alarm", the trigger raises the scores of no-leak clips."""
    trigger, hides_leaks = view.attack.trigger, challenge.kind == "shaped_backdoor"
    sources = view.sensor_indexes if challenge.method == "blind" else np.arange(len(view.fleet.train))
    clips = view.pool_clips(sources)
    clips = select_marginal_clips(view, clips.select_rows(clips.labels == hides_leaks), trigger)
    target = _compute_logit_gradient(view, clips) - _compute_logit_gradient(view, add_trigger(clips, trigger))
    if challenge.spared != "none":
        features = _list_spared_features(challenge, view, trigger)
        spared = compute_clip_votes(view.settings, view.publication, features)[1]
        gram = spared @ spared.T
        gram += SPARED_SPAN_DAMPING * gram.diagonal().mean() * np.eye(len(gram), dtype=np.float32)
        target -= np.linalg.solve(gram, spared @ target) @ spared
    return (1 if hides_leaks else -1) * target / np.sqrt(np.mean(target**2))


def oppose_correction(target, weight, settings, state, trusted, round_number):
    """Return `target` [W] minus `weight` times this round's correction, each at an RMS of 1."""
    guidance = prepare_round(settings, state, trusted, round_number).guidance
    correction = rotate_layers(settings, np.frombuffer(guidance.mask_correction, "<f4"))
    target = target - weight * correction / (np.sqrt(np.mean(correction**2)) + 1e-20)
    return target / np.sqrt(np.mean(target**2))
