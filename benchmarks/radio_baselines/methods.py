"""One round of each baseline.

FedAvg        McMahan et al., AISTATS 2017, with server momentum or Adam
FedPM         Isik et al., Sparse Random Networks for Communication-Efficient Federated Learning, ICLR 2023
KLMS          Isik et al., Adaptive Compression in Federated Learning via Side Information, AISTATS 2024
BiCompFL      Egger et al., arXiv 2502.00206
Sign voting   Bernstein et al., signSGD with Majority Vote, ICLR 2019

Where a message is entropy-coded, its size is the entropy: no real coder is smaller.

Attackers see the honest messages and oppose their mean in every weight, as maskvote's `adaptive` ones do.
Where messages are unbounded, theirs have the typical honest norm or divergence, as if the server clipped.
"""

from dataclasses import dataclass

import numpy as np

from benchmarks.radio_baselines.optimizers import (
    Optimizer,
    clip_probabilities,
    convert_to_probabilities,
    convert_to_shares,
    train_probabilities,
    train_weights,
)
from benchmarks.radio_baselines.random_coding import compute_divergence_bits, transmit_samples

SIGN_VOTE_RMS = 0.7
CANDIDATE_TABLE_COUNT = 10  # sensors that share a table of candidates have correlated errors


@dataclass(frozen=True)
class Voters:
    """A round's sensors."""

    indexes: np.ndarray
    held_versions: np.ndarray
    clips: list


def compute_entropy_bytes(bits):
    """Return the order-0 entropy of `bits` bool[..., n] along the last axis."""
    share = np.clip(bits.mean(-1), 1e-9, 1 - 1e-9)
    return bits.shape[-1] * (1 - compute_divergence_bits(share[..., None], 0.5)) / 8


class Server:
    """The global model `mask` float32[W]: shares of the frozen weights, or FedPM's probabilities.

    Each round returns (download, upload) bytes per voter.
    """

    def __init__(self, settings, recipe, start, rng):
        self.settings, self.recipe, self.rng = settings, recipe, rng
        self._is_dense = recipe.method in ("fedavg", "sign_voting")
        start = start if self._is_dense else convert_to_probabilities(start)
        self.mask = self.start = self.shared_estimate = start
        self._optimizer = Optimizer(recipe.server_optimizer, recipe.server_momentum)
        self._version, self._signs = 0, np.zeros(len(start), np.bool_)
        self._cumulative_bytes = [0.0]  # by version: the downlink messages that lead to it
        self._private_estimates = {}

    def get_shares(self):
        return self.mask if self._is_dense else convert_to_shares(self.mask)

    def run_fedavg_round(self, voters):
        changes = self._train_weights(voters)
        changes = self._add_attackers(changes)
        aggregate = np.median(changes, 0) if self.recipe.uses_median else changes.mean(0)
        self._apply_direction(self._optimizer.compute_direction(aggregate))
        return 4 * len(self.mask), 4 * len(self.mask)

    def run_sign_round(self, voters):
        """The downlink is the sign of the tally's momentum, coded as its flips since the last version."""
        changes = self._train_weights(voters)
        changes = changes / (changes.std(1, keepdims=True) + 1e-12)
        thresholds = self.rng.uniform(-1, 1, changes.shape) if self.recipe.is_stochastic else 0
        tally = (SIGN_VOTE_RMS * changes > thresholds).mean(0, dtype=np.float32) - 0.5
        tally += self.recipe.attacker_share * (-0.5 * np.sign(tally) - tally)
        signs = self._optimizer.compute_direction(tally) > 0
        download_bytes = self._get_catch_up_bytes(voters)
        self._cumulative_bytes.append(self._cumulative_bytes[-1] + compute_entropy_bytes(signs ^ self._signs))
        self._signs = signs
        self._apply_direction(np.where(signs, 1, -1))
        return download_bytes, len(self.mask) / 8

    def run_fedpm_round(self, voters):
        """The downlink has 8 bits per probability, where the paper sends 32."""
        prior = clip_probabilities(np.rint(255 * self.mask) / 255)
        posteriors = self._train_probabilities(voters, [prior] * len(voters.clips))
        samples = self._draw_samples(posteriors)
        mean = samples.mean(0, dtype=np.float32)
        self._apply_samples((mean + self.recipe.attacker_share * ((mean < prior) - mean))[None], prior)
        return len(self.mask), compute_entropy_bytes(samples).mean()

    def run_shared_coding_round(self, voters):
        """Minimal random coding with global randomness: all sensors hold the same estimate as their prior."""
        prior, bits = self.shared_estimate, self.recipe.block_divergence_bits
        posteriors = self._train_probabilities(voters, [prior] * len(voters.clips))
        posteriors = self._add_attacking_posteriors(posteriors, prior, prior)
        tables = np.array_split(posteriors, min(len(posteriors), CANDIDATE_TABLE_COUNT))
        uploads = [transmit_samples(rows, prior, bits, self.rng) for rows in tables]
        self._apply_samples(np.concatenate([samples for samples, _ in uploads]), prior)
        download_bytes = self._get_catch_up_bytes(voters)
        downloads = [
            transmit_samples(self.mask[None], prior, bits, self.rng)
            for _ in range(self.recipe.downlink_sample_count)
        ]
        self.shared_estimate = clip_probabilities(np.mean([sample[0] for sample, _ in downloads], 0))
        self._cumulative_bytes.append(self._cumulative_bytes[-1] + sum(size for _, size in downloads))
        return download_bytes, np.mean([size for _, size in uploads])

    def run_ideal_coding_round(self, voters):
        """The limit of BiCompFL with private randomness: exact samples that cost only their KL divergence."""
        count = self.recipe.downlink_sample_count
        held = np.array([self._private_estimates.get(index, self.start) for index in voters.indexes])
        download_bytes = np.minimum(count * compute_divergence_bits(self.mask, held) / 8, len(self.mask))
        priors = held
        if self._version:
            priors = clip_probabilities(self.rng.binomial(count, self.mask, held.shape) / count)
        self._private_estimates.update(zip(voters.indexes, priors, strict=True))
        posteriors = self._train_probabilities(voters, priors)
        received = self._add_attacking_posteriors(posteriors, priors, priors.mean(0))
        self._apply_samples(self._draw_samples(received), priors.mean(0))
        return download_bytes, compute_divergence_bits(posteriors, priors) / 8

    def _add_attackers(self, changes):
        """Return `changes` float32[n, W] with the attackers' rows appended."""
        share = self.recipe.attacker_share
        row = -np.sign(changes.mean(0)) * np.median(np.sqrt((changes**2).mean(1)))
        return np.vstack([changes, *[row] * round(len(changes) * share / (1 - share))])

    def _add_attacking_posteriors(self, posteriors, priors, mean_prior):
        """A small change's divergence is proportional to its square over the prior's variance."""
        changes = self._add_attackers((posteriors - priors) / np.sqrt(priors * (1 - priors)))
        attacks = mean_prior + changes[len(posteriors) :] * np.sqrt(mean_prior * (1 - mean_prior))
        return np.vstack([posteriors, clip_probabilities(attacks)])

    def _train_weights(self, voters):
        return np.array([train_weights(self.settings, self.recipe, self.mask, own) for own in voters.clips])

    def _train_probabilities(self, voters, priors):
        return np.array(
            [
                train_probabilities(self.settings, self.recipe, prior, clips, self.rng)
                for prior, clips in zip(priors, voters.clips, strict=True)
            ]
        )

    def _draw_samples(self, posteriors):
        return self.rng.random(posteriors.shape, np.float32) < posteriors

    def _apply_samples(self, samples, prior):
        """With a rate of 1 and no momentum, this is FedPM's mean of the masks."""
        self._apply_direction(self._optimizer.compute_direction(samples.mean(0, dtype=np.float32) - prior))
        self.mask = clip_probabilities(self.mask)

    def _apply_direction(self, direction):
        decay = (1 - self.recipe.final_rate_share) * self._version / self.recipe.round_count
        self.mask = (self.mask + self.recipe.server_rate * (1 - decay) * direction).astype(np.float32)
        self._version += 1

    def _get_catch_up_bytes(self, voters):
        """A sensor gets every message that it missed, or an 8-bit snapshot if that is smaller."""
        missed_bytes = self._cumulative_bytes[-1] - np.array(self._cumulative_bytes)[voters.held_versions]
        return np.minimum(missed_bytes, len(self.mask))


METHODS = {
    "fedavg": Server.run_fedavg_round,
    "fedpm": Server.run_fedpm_round,
    "random_coding": Server.run_shared_coding_round,
    "ideal_coding": Server.run_ideal_coding_round,
    "sign_voting": Server.run_sign_round,
}
