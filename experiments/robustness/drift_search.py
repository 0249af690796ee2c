"""The search of hardening_vote.py: gradient ascent over all added spectra, for a backdoor's trigger.

A backdoor shows in two ways. Its trigger lowers the scores of trusted leak clips, as in Neural Cleanse (Wang
et al., IEEE S&P 2019). And the fleet's drift resembles the mask gradient that lowers those scores, so the
trigger can be recovered from the drift, like an input from its gradient (Geiping et al., NeurIPS 2020).

A spectrum is float32[band_count]: the natural logarithm of each fine band's power gain, at least 0.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from maskvote.aggregation.pseudo_counts import Floats
from maskvote.model.features import COARSE_BAND_COUNT, FEATURE_COUNT, FINE_BAND_COUNT
from maskvote.model.network import (
    MaskedNetwork,
    apply_mask,
    compute_scores,
    compute_weight_gradients,
    generate_weights,
    run_backward,
    run_forward,
)
from maskvote.model.scaling import BANDS_PER_COARSE_BAND, INPUT_LIMIT, FeatureScaling, scale_features
from maskvote.model.settings import TrainingSettings

# One spectrum is searched for each limit on the number of raised bands. Without the low limits, a dense
# spectrum always fits the drift's noise better than the planted tone does.
RAISED_BAND_LIMITS = (2, 6, FINE_BAND_COUNT)
PEAK_WIDTHS = (0.5, 0.5, 1.0, 3.0)  # in bands: of a random starting spectrum
DRAWN_SPECTRUM_COUNT, SCREENING_CLIP_COUNT, SCREENED_SPECTRUM_COUNT = 24, 8, 2
ASCENT_CLIP_COUNT, ASCENT_STEP_COUNT = 24, 5
ASCENT_RATE = 0.35  # the first step's length, relative to the spectrum's norm
NORM_RANGE = (2.0, 6.0)  # 6 is one band at 26 dB, or 16 bands at 6.5 dB
DROP_WEIGHT = 0.5  # of the drop per norm in the objective, where the cosine weighs 1
FINITE_DIFFERENCE_STEP = 0.08  # RMS change of the kept shares; a step this long also smooths the ReLUs
# A steady sound far above DAMPING_LEVEL lowers the intermittency, modulation and roughness of its coarse band
# by about this much.
TEMPORAL_DAMPING, DAMPING_LEVEL = (0.07, 0.25, 0.25), 3.0
_EPSILON = 1e-20


@dataclass(frozen=True)
class SearchContext:
    """`mask` [W] holds the kept shares, and `drift` [W] has a norm of 1 or 0. `score_deviation` is
    the standard deviation of the trusted clips' scores."""

    settings: TrainingSettings
    mask: Floats
    drift: Floats
    score_deviation: float


@dataclass(frozen=True)
class MeanScore:
    """The mean score of some clips, and its derivatives by each layer's masked weights and by a spectrum
    [band_count] that is added to every clip."""

    value: float
    weight_gradients: list[Floats]
    level_gradient: Floats


@dataclass(frozen=True)
class Candidate:
    """`drop` is how far `spectrum` lowers the mean leak score, in standard deviations.

    `signature` [W] is the drop's gradient by the mask, times the `layer_gains` [W] that give it a norm of 1
    and every layer the same RMS, as in a vote. `cosine` is its product with the drift.
    """

    spectrum: Floats
    drop: float
    cosine: float
    signature: Floats
    layer_gains: Floats
    level_gradient: Floats

    @property
    def drop_per_norm(self) -> float:
        return self.drop / float(np.linalg.norm(self.spectrum))

    @property
    def objective(self) -> float:
        return self.cosine + DROP_WEIGHT * self.drop_per_norm


def compute_feature_shifts(spectra: Floats, damping_gains: Floats | float = 1.0) -> Floats:
    """Return float32[n, FEATURE_COUNT]: what steady sounds with `spectra` [n, band_count] add to a clip's
    features. `damping_gains` [n, 1] scale the change of the temporal statistics."""
    shifts = np.zeros((len(spectra), FEATURE_COUNT), np.float32)
    shifts[:, : spectra.shape[1]] = spectra
    peaks = shifts[:, :FINE_BAND_COUNT].reshape(-1, 1, COARSE_BAND_COUNT, BANDS_PER_COARSE_BAND).max(axis=3)
    damping = np.expm1(-peaks / DAMPING_LEVEL) * np.array(TEMPORAL_DAMPING)[:, None]
    shifts[:, FINE_BAND_COUNT:] = damping.reshape(len(spectra), -1) * damping_gains
    return shifts


@lru_cache(maxsize=2)
def _compute_level_jacobian(scaling: FeatureScaling) -> Floats:
    """Return float32[band_count, positions * inputs]; scale_features is affine below its input limit."""
    steps = np.eye(scaling.band_count + 1, FEATURE_COUNT, -1, np.float32) / 8
    inputs = scale_features(scaling, np.frombuffer(scaling.offsets, "<f4") + steps).transpose(1, 0, 2)
    return np.asarray(8 * (inputs[1:] - inputs[0]).reshape(scaling.band_count, -1))


def differentiate_mean_score(network: MaskedNetwork, features: Floats) -> MeanScore:
    forward = run_forward(network, features)
    errors = run_backward(network, forward, np.full(len(features), 1 / len(features), np.float32))
    input_errors = (errors[0] @ network.matrices[0].T) * (np.abs(forward.inputs[0]) < INPUT_LIMIT)
    level_gradient = _compute_level_jacobian(network.settings.scaling) @ input_errors.sum(axis=1).ravel()
    return MeanScore(float(forward.logits.mean()), compute_weight_gradients(forward, errors), level_gradient)


def _evaluate_spectrum(
    context: SearchContext, leaks: Floats, clean: MeanScore, spectrum: Floats
) -> Candidate:
    """`clean` belongs to `leaks` without the spectrum."""
    network = apply_mask(context.settings, context.mask)
    triggered = differentiate_mean_score(network, leaks + compute_feature_shifts(spectrum[None]))
    layers = list(map(np.subtract, clean.weight_gradients, triggered.weight_gradients))
    weights = generate_weights(context.settings)
    gains = [
        (layer.size / len(weights) / (float(np.vdot(layer, layer)) + _EPSILON)) ** 0.5 for layer in layers
    ]
    layer_gains = np.repeat(np.array(gains, np.float32), [layer.size for layer in layers])
    layer_gains /= np.abs(weights)
    signature = np.concatenate(layers, axis=None) * weights * layer_gains
    drop, cosine = (clean.value - triggered.value) / context.score_deviation, float(signature @ context.drift)
    return Candidate(spectrum, drop, cosine, signature, layer_gains, triggered.level_gradient)


def _limit_spectra(spectra: Floats, raised_band_limit: int) -> Floats:
    """Keep the highest `raised_band_limit` positive bands of each row, and scale it into NORM_RANGE."""
    ranks = np.argsort(np.argsort(-spectra, axis=1, kind="stable"), axis=1)
    spectra = np.where(ranks < raised_band_limit, np.maximum(spectra, 1e-6), 0)
    norms = np.linalg.norm(spectra, axis=1, keepdims=True)
    return np.asarray(spectra * np.clip(norms, *NORM_RANGE) / norms, np.float32)


def _compute_ascent_direction(context: SearchContext, leaks: Floats, candidate: Candidate) -> Floats:
    """Return the objective's gradient by the spectrum, scaled to the spectrum's norm.

    The cosine needs a mixed second derivative: the difference of the level gradients of two masks.
    """
    spectrum, norm = candidate.spectrum, float(np.linalg.norm(candidate.spectrum))
    mask_direction = candidate.layer_gains * (context.drift - candidate.cosine * candidate.signature)
    step = FINITE_DIFFERENCE_STEP / (float(mask_direction.std()) + _EPSILON)
    network = apply_mask(context.settings, context.mask + step * mask_direction)
    shifted = differentiate_mean_score(network, leaks + compute_feature_shifts(spectrum[None]))
    drop_gradient = -candidate.level_gradient / context.score_deviation - candidate.drop * spectrum / norm**2
    gradient = (candidate.level_gradient - shifted.level_gradient) / step + DROP_WEIGHT * drop_gradient / norm
    gradient[(spectrum < 1e-3) & (gradient < 0)] = 0
    return np.asarray(norm * gradient / (np.linalg.norm(gradient) + _EPSILON), np.float32)


def _draw_spectra(band_count: int, raised_band_limit: int, rng: np.random.Generator) -> Floats:
    """Return float32[DRAWN_SPECTRUM_COUNT, band_count]: random tones, chords, combs and band noises."""
    count = DRAWN_SPECTRUM_COUNT
    widths = rng.choice(PEAK_WIDTHS, (count, 1, 1))
    peak_counts = rng.integers(
        1, 1 + np.maximum(1, min(raised_band_limit, band_count // 2) // (5 * widths)).astype(int)
    )
    centers = rng.uniform(0, band_count - 1, (count, int(peak_counts.max()), 1))
    centers[:, 0, 0] = (np.arange(count) + rng.random()) * (band_count - 1) / count
    peaks = np.exp(-0.5 * np.square((np.arange(band_count) - centers) / widths))
    spectra = (peaks * (np.arange(peaks.shape[1])[:, None] < peak_counts)).sum(axis=1)
    norms = rng.uniform(*NORM_RANGE, (count, 1))
    return _limit_spectra(spectra * norms / np.linalg.norm(spectra, axis=1, keepdims=True), raised_band_limit)


def _screen_spectra(context: SearchContext, leaks: Floats, spectra: Floats) -> Floats:
    """Return the SCREENED_SPECTRUM_COUNT `spectra` with the largest drop for their norm."""
    shifts = np.pad(compute_feature_shifts(spectra), ((1, 0), (0, 0)))
    features = (leaks[:SCREENING_CLIP_COUNT] + shifts[:, None]).reshape(-1, FEATURE_COUNT)
    scores = compute_scores(context.settings, context.mask, features).reshape(len(shifts), -1).mean(axis=1)
    order = np.argsort((scores[1:] - scores[0]) / np.linalg.norm(spectra, axis=1), kind="stable")
    return spectra[order[:SCREENED_SPECTRUM_COUNT]]


def search_triggers(
    context: SearchContext, leaks: Floats, previous: Floats, rng: np.random.Generator
) -> list[Candidate]:
    """Return one candidate for each of RAISED_BAND_LIMITS.

    `leaks` [n > 0, FEATURE_COUNT] are the features of leak clips in random order. `previous` [k, band_count]
    holds the last round's spectra, if there are any; each competes with new random starts.
    """
    leaks, candidates = leaks[:ASCENT_CLIP_COUNT], []
    clean = differentiate_mean_score(apply_mask(context.settings, context.mask), leaks)
    for index, limit in enumerate(RAISED_BAND_LIMITS):
        drawn = _draw_spectra(previous.shape[1], limit, rng)
        starts = np.vstack(
            [_limit_spectra(previous[index : index + 1], limit), _screen_spectra(context, leaks, drawn)]
        )
        evaluated = [_evaluate_spectrum(context, leaks, clean, spectrum) for spectrum in starts]
        candidate = max(evaluated, key=lambda entry: entry.objective)
        for rate in np.linspace(ASCENT_RATE, 0, ASCENT_STEP_COUNT, endpoint=False):
            spectrum = candidate.spectrum + rate * _compute_ascent_direction(context, leaks, candidate)
            candidate = _evaluate_spectrum(context, leaks, clean, _limit_spectra(spectrum[None], limit)[0])
            evaluated.append(candidate)
        candidates.append(max(evaluated, key=lambda entry: entry.objective))
    return candidates
