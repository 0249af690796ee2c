"""The baselines' hyperparameters."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Recipe:
    """Rates are in units of the mask, in which a frozen weight is 1."""

    method: str  # a key of methods.METHODS
    round_count: int = 40
    width: float = 1.0  # multiplies every layer's channel count in maskvote's 3-bit network
    local_step_count: int = 1
    local_rate: float = 0.3
    local_optimizer: str = "sgd"  # sgd | adam
    server_rate: float = 1.0
    server_momentum: float = 0.6
    server_optimizer: str = "sgd"  # sgd | adam
    final_rate_share: float = 0.15  # the server's rate decays linearly to this share
    cohort_size: int = 65  # invited sensors per round
    samples_masks: bool = False  # FedPM trains at sampled masks; False trains at the probabilities
    is_stochastic: bool = True  # sign voting: unbiased random signs; False sends the plain sign
    attacker_share: float = 0.0  # share of the messages that oppose the honest mean
    loss_rate: float = 0.0  # of datagrams
    uses_median: bool = False  # FedAvg: the coordinate-wise median in place of the mean
    downlink_sample_count: int = 64  # minimal random coding: samples that make up a new estimate
    block_divergence_bits: float = 4.0  # minimal random coding: mean KL divergence per 8-bit index


_ADAM = {"server_optimizer": "adam"}
# A tenth of the sensors attack and use every invitation; the others use 86% of theirs.
_ATTACK = {"attacker_share": 0.115, "loss_rate": 0.02}
# Only sign voting and FedAvg with Adam were tuned with cohorts (journal/radio-baselines.md).
TUNED_RECIPES = {
    "sign_voting": Recipe("sign_voting", 24, 0.64, 2, 0.75, server_rate=0.0465, server_momentum=0.8),
    "fedadam": Recipe(
        "fedavg", 24, 0.51, 4, 0.4, cohort_size=18, server_rate=0.06, final_rate_share=0.5, **_ADAM
    ),
    "fedavg": Recipe("fedavg", 57, 0.41, 4, 0.24, server_rate=3.8, server_momentum=0.8, final_rate_share=1.0),
    "ideal_coding": Recipe("ideal_coding", 56, 1.0, 1, 6.0, server_rate=0.05, **_ADAM),
    "fedpm": Recipe("fedpm", 50, 0.8, 1, 6.0, server_rate=0.053, **_ADAM),
    "random_coding": Recipe("random_coding", 112, 0.8, 1, 6.0, server_rate=0.06, **_ADAM),
    "sign_voting_attacked": Recipe(
        "sign_voting",
        16,
        1.0,
        4,
        0.75,
        server_rate=0.045,
        server_momentum=0.8,
        is_stochastic=False,
        **_ATTACK,
    ),
    "fedadam_attacked": Recipe(
        "fedavg", 33, 0.8, 8, 1.0, server_rate=0.06, server_momentum=0.3, **_ADAM, **_ATTACK
    ),
}
# The best schedule and width depend on the accuracy to reach, so the strongest baselines also run with these
# factors of (round_count, width).
SCALE_FACTORS = {
    "sign_voting": ((0.6, 1), (1.4, 1.25), (2.5, 1.25)),
    "sign_voting_attacked": ((2, 1),),
    "fedadam": ((2, 1.25), (4, 1.55)),
    "ideal_coding": ((0.4, 1), (2, 1)),
    "fedavg": ((1.5, 1.55),),
    "fedpm": ((2, 1),),
}
