"""Every tuned constant of the robust rule. journal/aggregation-rule.md has what each one gains."""

import msgspec


class RuleConfig(msgspec.Struct, frozen=True):
    """Scores and reputations are in standard deviations of a stratum's votes."""

    # The sample and the probes.
    sample_size: int = 1280  # invited votes; a round that invites fewer reveals all of its votes
    basis_size: int = 96  # from the trusted clips, and as many again from their variations
    varied_clip_count: int = 300  # for each benefit probe and for the basis
    material_share: float = (
        0.4  # of a benefit probe's varied clips. More favors uncovered pipes, and attackers.
    )
    original_weight: float = 0.7  # of the unvaried clips in a benefit probe, where the varied ones have 1
    benefit_damping: float = 1.4  # in mean variances; a benefit probe halves a direction of that variance
    component_count: int = 4
    scale_quantile: float = 0.3  # below the median, so that it lies among honest votes even if most collude
    max_calibration_share: float = 0.25  # of the votes that calibrate a stratum, which attackers could cast
    max_scale_ratio: float = 1.5  # between strata, since attackers who own one would set its scale
    # Softer errors on the trusted clips expose a vote against clear leaks before it has changed their class.
    benefit_temperature: float = 2.5
    prior_vote_count: float = 10.0  # an estimate from this many votes is trusted halfway

    # From scores to trust.
    outlier_score: float = 8.0  # trust falls from 1 to 0 between this and rejection_score
    rejection_score: float = 12.0
    max_step: float = 3.0  # also the highest reputation, so that one earned earlier covers little harm
    drift_allowance: float = 0.75  # only the drift beyond this costs reputation
    # A score against the drift counts from this share to fully, between these shares of the votes that
    # attackers could cast. If it always counted fully, a rarely online district could not resist an attack.
    opposing_drift_share: float = 0.7
    thin_vote_shares: tuple[float, float] = (0.14, 0.2)
    reputation_memory: float = 0.9
    reputation_rate: float = 0.35
    max_attacker_share: float = 0.1  # of the fleet (P5)
    # Reputation lowers the trust of at most this multiple of the attackers. At 2, they hid behind honest
    # sensors during an outage.
    penalized_factor: float = 3.0
    # A low reputation leaves participation ** floor_exponent of the weight. Honest districts that the trusted
    # clips do not cover have one too, and need about half of their weight to be learned.
    floor_exponent: float = 4.0
    max_floor: float = 0.5
    harm_score: float = 1.0  # the floor falls to 0 as a row's benefit falls from -1 to -2 times this
    # Harm or drift that this share of the districts and of the sensors have in common is too widespread for
    # an attack. It shows what the trusted clips do not cover, and every vote is allowed a multiple of it.
    common_share: float = 0.25
    allowance_gain: float = 5.0  # up to an allowance of 2 * harm_score
    # Between these allowances for harm or drift, the floor rises to `max_floor` at any participation, and to
    # the share of the voters below `low_reputation` that cannot be attackers. Attacks can reach about 1.
    coverage_gap_allowances: tuple[float, float] = (1.0, 1.7)
    low_reputation: float = -1.0

    # Few voters. The majority risk rises from 0 to 1 between these shares of the votes that attackers could
    # cast. The other values apply at a risk of 1.
    risky_vote_shares: tuple[float, float] = (0.3, 0.5)
    majority_benefit_scale: float = 4.0  # in standard deviations of a vote's sampling noise
    majority_harm_weight: float = 8.0
    majority_harm_allowance: float = 0.45  # honest votes on unfamiliar pipes reach about this harm
    full_strength_share: float = 0.5  # of the largest mean square; a weaker vote gets less of that allowance
    # A vote's strength is at most its energy in the basis divided by this. Honest votes have about 0.3 there.
    min_basis_share: float = 0.15
    majority_temperature: float = 5.0  # replaces benefit_temperature
    majority_drift_weight: float = 0.2  # of following the drift; opposing it is then free
    prior_weight: float = 4.0  # of the shared clips' vote, in votes; at most the number of voters

    # In a review round, the weight of the shared clips' vote as a share of the trusted votes' weight.
    review_prior_share: float = 0.25

    # Parallel votes share one vote's weight. That phases in between these shares of the votes that attackers
    # could cast, and between these cosines of two expected votes.
    redundancy_vote_shares: tuple[float, float] = (0.18, 0.25)
    redundant_cosines: tuple[float, float] = (0.5, 0.75)  # honest votes on an unknown material reach 0.5
    honest_group_share: float = 0.02  # in a large round, they share the weight of this share of the votes

    # A district is contested from 0 to 1 between these mean distrusts, as far as its mean harm or its share
    # of outliers shows an attack.
    contested_distrusts: tuple[float, float] = (0.3, 0.5)
    contested_harms: tuple[float, float] = (0.5, 1.0)
    contested_outlier_shares: tuple[float, float] = (0.15, 0.3)
    contested_trust_exponent: float = 5.0
    replacement_factor: float = 2.0  # the shared clips' weight per unit of weight that is removed there
    full_replacement_benefit: float = 0.5  # of those districts' trusted votes
    max_replacement_share: float = 0.4  # of the trusted votes' weight

    # The drift.
    drift_memory: float = 0.7
    follower_gain: float = 2.0

    # Weights. Attackers who own a district can let few sensors vote, and heavy votes hide better.
    max_district_factor: float = 3.0
    full_response_rate: float = 0.5
    # A gateway knows the probes, so only its district's weight limits the votes that it forges.
    max_district_share: float = 0.05
    min_district_factor: float = 0.5  # so the share of attackers in small districts at most doubles

    # The suspect list, which changes no weight.
    evidence_vote_count: int = 100  # the length of the moving averages
    suspect_share: float = 0.15
    min_suspect_vote_count: int = 3
    # An outlier is no evidence if it holds this share of the vote on one of the hardest shared clips.
    substitute_clip_count: int = 20
    substitute_vote_share: float = 0.5
    uncovered_score: float = 0.85  # a district's mean drift plus its mean harm
