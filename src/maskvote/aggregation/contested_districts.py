"""Replaces the rejected votes of contested districts: those in which attackers cast many of the votes.

A filter alone leaves such a district's pipe material without weight, so the mask forgets its leaks. Its few
trusted votes show which leaks those are, and the cloud votes on the shared clips that they favor most. No
sensor's vote gains weight, and the rejected ones select no clip (journal/bugs/rarely-online-attackers.md).
"""

from dataclasses import dataclass, replace

import numpy as np

from maskvote.aggregation.config import RuleConfig
from maskvote.aggregation.prior_vote import BATCH_COUNT, draw_prior_clips
from maskvote.aggregation.probe_fitting import ProbeFit
from maskvote.aggregation.probes import compute_majority_risk
from maskvote.aggregation.pseudo_counts import PseudoCounts, count_votes
from maskvote.aggregation.reference_vectors import sum_clip_votes
from maskvote.aggregation.rule import RoundPlan
from maskvote.aggregation.rule_state import Records
from maskvote.model.network import Floats
from maskvote.model.settings import TrainingSettings
from maskvote.training.local_training import compute_clip_votes

PRIOR_VOTE_COUNT = 2  # trusted votes that each district starts with, so that one vote cannot contest it
MAX_CLIP_WEIGHT = 6.0  # as a multiple of the mean, so that attackers cannot select a single clip


@dataclass(frozen=True)
class Contest:
    """`fit` has the stricter trust. `degrees` float32[n] is, from 0 to 1, how far each revealed vote's
    district is contested."""

    fit: ProbeFit
    degrees: Floats


def assess_contest(config: RuleConfig, fit: ProbeFit, records: Records) -> Contest:
    """Lower the partial trust of votes from contested districts. `records` has each vote's district.

    Honest districts on unfamiliar pipes also lose weight, but have few outliers and do little harm. With a
    majority risk, many rejected votes are honest, and the round has its own prior.
    """
    counts = records["vote_count"].astype(np.float32)
    distrusts = records["distrust"] * counts / (counts + PRIOR_VOTE_COUNT)
    evidence = np.maximum(
        np.interp(-records["benefit"], config.contested_harms, (0, 1)),
        np.interp(records["outlier_share"], config.contested_outlier_shares, (0, 1)),
    )
    degrees = (evidence * np.interp(distrusts, config.contested_distrusts, (0, 1))).astype(np.float32)
    degrees *= 1 - compute_majority_risk(config, fit.probes.attacker_vote_share)
    trust = fit.assessment.trust ** (1 + degrees * (config.contested_trust_exponent - 1))
    strict_fit = replace(fit, assessment=replace(fit.assessment, trust=trust))
    return Contest(strict_fit, degrees)


def count_replacement_votes(
    config: RuleConfig, settings: TrainingSettings, plan: RoundPlan, contest: Contest, trusted_weight: float
) -> PseudoCounts:
    """Return the shared clips' votes for the removed weight, at most a share of `trusted_weight`.

    They count only as far as the contested districts' trusted votes benefit the secret clips. Otherwise the
    trusted clips lack that material, and their vote would undo what the districts teach.
    """
    sample, trust = contest.fit.sample, contest.fit.assessment.trust
    removed_weight = float(contest.degrees @ (sample.weights * (1 - trust))) / plan.sample_share
    weight = min(config.replacement_factor * removed_weight, config.max_replacement_share * trusted_weight)
    kept = sample.weights * trust
    benefit = (kept * contest.degrees) @ contest.fit.assessment.benefits / (kept @ contest.degrees + 1e-9)
    weight *= float(np.clip(benefit / config.full_replacement_benefit, 0, 1))
    if not weight:
        return PseudoCounts(np.zeros(settings.vote_bit_count, np.float32), 0.0)
    publication = plan.context.publication
    clips = draw_prior_clips(settings, publication, plan.context.trusted)
    logits, votes = compute_clip_votes(settings, publication, clips.features)
    fleet_vote, contested_vote = (
        count_votes(sample.votes, weights).compute_mean_vote() for weights in (kept, kept * contest.degrees)
    )
    gains = votes @ (fleet_vote - contested_vote)  # `votes` lower the logits
    squares = np.maximum(gains - np.median(gains), 0) ** 2 * clips.labels
    leak_weights = squares * clips.labels.sum() / (squares.sum() + np.float32(1e-20))
    clip_weights = np.where(clips.labels, np.minimum(leak_weights, MAX_CLIP_WEIGHT), 1).astype(np.float32)
    margins = (logits - publication.threshold) / config.benefit_temperature
    vote = sum_clip_votes(margins, clips.labels, votes, clip_weights)
    # This is the scale of a mean of BATCH_COUNT votes, whose RMS is at most that of one.
    vote *= settings.vote_rms / max(BATCH_COUNT**0.5, float(np.sqrt(np.mean(vote**2))))
    return PseudoCounts(np.float32(weight) * vote, weight)
