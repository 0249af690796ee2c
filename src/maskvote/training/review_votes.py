"""A sensor's vote in a review round (learning.md). It needs no label and no state from earlier rounds.

The sensor labels its clips with the teacher, and adds known sounds to its quiet ones. All arrays have fixed
maximum sizes, and all randomness is public.

A sensor uses 32 clips: the latest 8 of each label, and then the latest.

1. An unlabelled clip's margin above the threshold is 0.4 times the teacher's plus 0.6 times the current
   version's. If version 0 has more clear alarms at the site than the teacher has alarms, their mean replaces
   the teacher.
2. Bayes' rule turns the margins into leak probabilities. A site has no leak, a share of independent ones, or
   one run of at least 3 clips, so an isolated alarm counts as no leak.
3. The batch has 16 of the clips, slightly varied, and 20 transplants: a sound's power, added to one of the
   site's quiet clips. Half are leaks, mostly the site's own if two have a margin over 1.5. The other sounds
   come from 8 shared trusted clips, at one byte per feature.
4. The vote follows from that batch as in a labelled round. Random draws are the words of `word(key(6, step),
   sensor_index)`.

A self-trained model has no teacher. A margin is then the mean of the current version's margin and that of the
steady view alone, less an offset in the first steps. SELF_TRAINING_PARAMETERS replace the numbers above.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.model.clips import LabelledClips
from maskvote.model.features import COARSE_BAND_COUNT, FINE_BAND_COUNT, TEMPORAL_STATISTIC_COUNT
from maskvote.model.mask import Publication
from maskvote.model.network import Floats, compute_probabilities
from maskvote.model.public_random import REVIEW_STREAM, derive_key, generate_words
from maskvote.model.scaling import BANDS_PER_COARSE_BAND
from maskvote.model.settings import TrainingSettings
from maskvote.model.views import STEADY_VIEW, combine_view_scores
from maskvote.training import augmentation
from maskvote.training.local_training import compute_expected_votes, compute_margins, compute_view_margins
from maskvote.training.shared_sounds import center_views, decode_shared_sounds, extract_sounds

MAX_CLIP_COUNT = 32
NO_LABEL = -1
LABEL_MARGIN = 2.0  # replaces the teacher's margin on a clip that has a label
RETAINED_CLIPS_PER_LABEL = 8  # labels arrive late, so the latest clips seldom have one
CURRENT_VERSION_SHARE = 0.6  # of a clip's margin
# The prior weights of one run of leaks and of no leak. The others are shares of independent leaks.
RUN_PRIOR, NO_LEAK_PRIOR = 1.0, 0.3
LEAK_SHARES = np.array([0, 0.1, 0.2, 0.3, 0.4, 0.55, 0.7, 0.85], np.float32)[:, None]
TEMPERATURE, LIKELIHOOD_FLOOR = 0.6, 0.05  # the floor bounds a clip's likelihood ratio by 21
# Only clear leaks are transplanted. Copies of weak alarms would reinforce a poisoned teacher's false ones.
MIN_OWN_LEAK_COUNT, MIN_LEAK_MARGIN, MIN_QUIET_COUNT = 2, 1.5, 4
MIN_INITIAL_MARGIN = 1.0
BACKGROUND_QUANTILE = 0.3
MAX_SOUND_GAIN, MAX_CLIP_GAIN = 0.9, 0.7  # Gains are natural logarithms of power.
MAX_SOUND_SHIFT, MAX_LARGE_SHIFT = 5, 0.43  # in fine bands, and as a share of the used bands
# Without a teacher, the false alarms of version 0 would confirm themselves wherever a pump runs for several
# nights. The steady view has fewer of them, so it gives this share of a margin. All margins are also lowered
# by an offset, which decays linearly over a schedule's first steps (journal/self-training.md).
STEADY_VIEW_SHARE, START_MARGIN_OFFSET, OFFSET_STEP_COUNT = 0.5, 1.5, 20


class ReviewParameters(NamedTuple):
    """The constants that depend on the recipe. The counts are those of one vote."""

    share_prior: float  # of each share of independent leaks
    min_run_length: int
    varied_clip_count: int
    mixed_share: float  # of the varied clips, which sound together with a quiet one
    max_clip_shift: int  # in fine bands
    transplants_per_class: int
    own_transplant_count: int
    mean_sound_gain: float  # A sound is mostly added fainter than it was recorded.
    large_shift_share: float  # of the transplants

    def get_leak_share_prior(self) -> Floats:
        """Return float32[len(LEAK_SHARES)]."""
        return np.array([NO_LEAK_PRIOR, *[self.share_prior] * (len(LEAK_SHARES) - 1)], np.float32)


TEACHER_PARAMETERS = ReviewParameters(
    share_prior=0.1,
    min_run_length=3,
    varied_clip_count=16,
    mixed_share=0.4,
    max_clip_shift=3,
    transplants_per_class=10,
    own_transplant_count=8,
    mean_sound_gain=-0.3,
    large_shift_share=0.3,
)
# Six layers can fit the transplants' artifacts, so more of the batch is real.
SELF_TRAINING_PARAMETERS = ReviewParameters(
    share_prior=0.015,
    min_run_length=4,
    varied_clip_count=28,
    mixed_share=0.25,
    max_clip_shift=1,
    transplants_per_class=4,
    own_transplant_count=3,
    mean_sound_gain=-0.15,
    large_shift_share=0.2,
)


def get_review_parameters(settings: TrainingSettings) -> ReviewParameters:
    return SELF_TRAINING_PARAMETERS if settings.is_self_trained else TEACHER_PARAMETERS


class Teachers(NamedTuple):
    """The round's teacher, and version 0, on which no vote had any influence."""

    teacher: Publication
    initial: Publication


@dataclass(frozen=True)
class Site:
    """A sensor's `features` float32[n, view count, FEATURE_COUNT], oldest first, with n > 0.

    `labels` int8[n] is 1 for a leak, 0 or NO_LABEL. `shared_sounds` is from select_shared_sounds.
    """

    sensor_index: int
    features: Floats
    labels: NDArray[np.int8]
    shared_sounds: bytes


@dataclass(frozen=True)
class ReviewedSite:
    """A site with its inferred labels. Clips are relative to the offsets.

    `targets` float32[n] are the leak probabilities of `clips`, and `background` is [view count, band count].
    """

    sensor_index: int
    clips: Floats
    targets: Floats
    quiet_clips: Floats
    background: Floats
    leak_sounds: Floats
    shared_sounds: bytes


class _RandomStream:
    """Consecutive public words of one key."""

    def __init__(self, key: int) -> None:
        self._key, self._position = key, 0

    def draw_fractions(self, count: int) -> Floats:
        """Return float32[count] in [0, 1)."""
        words = generate_words(self._key, np.arange(self._position, self._position + count))
        self._position += count
        return np.asarray((words >> np.uint64(40)).astype(np.float32) / 2**24)

    def draw_signed(self, count: int, limit: float) -> Floats:
        return np.float32(limit) * (2 * self.draw_fractions(count) - 1)

    def draw_rows(self, rows: Floats, count: int) -> Floats:
        return rows[(self.draw_fractions(count) * len(rows)).astype(np.intp)]


def compute_leak_posterior(margins: Floats, parameters: ReviewParameters = TEACHER_PARAMETERS) -> Floats:
    """Return each clip's leak probability, given the `margins` [n] of one site's clips, oldest first.

    Either a share of the clips are leaks independently, or one run of consecutive clips is. An isolated alarm
    thus becomes a no-leak label, and a near miss among many alarms becomes a leak.
    """
    probabilities = compute_probabilities(margins / TEMPERATURE).astype(np.float64)
    ratios = (LIKELIHOOD_FLOOR + probabilities) / (LIKELIHOOD_FLOOR + 1 - probabilities)
    likelihoods = 1 - LEAK_SHARES + LEAK_SHARES * ratios
    share_weights = parameters.get_leak_share_prior() * likelihoods.prod(axis=1)
    products = np.append(1, ratios.cumprod())
    is_run = np.triu(np.ones((len(products), len(products))), parameters.min_run_length)  # by start and end
    run_weights = RUN_PRIOR * is_run / max(1, is_run.sum()) * products / products[:, None]
    leak_weights = share_weights @ (LEAK_SHARES * ratios / likelihoods)
    leak_weights += np.cumsum(run_weights.sum(axis=1) - run_weights.sum(axis=0))[:-1]
    return np.asarray(leak_weights / (share_weights.sum() + run_weights.sum()), np.float32).clip(0, 1)


def list_reviewed_rows(labels: NDArray[np.int8]) -> NDArray[np.intp]:
    """Return the ascending rows of at most MAX_CLIP_COUNT clips. Each label's latest come first."""
    priorities = np.arange(len(labels))
    for label in (0, 1):
        priorities[np.flatnonzero(labels == label)[-RETAINED_CLIPS_PER_LABEL:]] += len(labels)
    return np.sort(np.argsort(priorities)[-MAX_CLIP_COUNT:])


def _compute_self_training_margins(
    settings: TrainingSettings, publication: Publication, features: Floats
) -> Floats:
    margins = compute_view_margins(settings, publication, features)
    highest = combine_view_scores(margins)
    offset = START_MARGIN_OFFSET * max(0.0, 1 - publication.step / OFFSET_STEP_COUNT)
    return highest + np.float32(STEADY_VIEW_SHARE) * (margins[:, STEADY_VIEW] - highest) - np.float32(offset)


def _combine_margins(
    settings: TrainingSettings, publication: Publication, teachers: Teachers, features: Floats
) -> Floats:
    """The teacher keeps the labels from drifting, and `publication` adds what the rounds have corrected."""
    if settings.is_self_trained:
        return _compute_self_training_margins(settings, publication, features)
    margins, initial, current = (
        compute_margins(settings, entry, features) for entry in (*teachers, publication)
    )
    # A poisoned teacher alone cannot hide the leaks that version 0 finds.
    if np.count_nonzero(initial > MIN_INITIAL_MARGIN) > np.count_nonzero(margins > 0):
        margins = (initial + margins) / 2
    return margins + np.float32(CURRENT_VERSION_SHARE) * (current - margins)


def review_site(
    settings: TrainingSettings, publication: Publication, teachers: Teachers, site: Site
) -> ReviewedSite:
    rows = list_reviewed_rows(site.labels)
    features, labels = site.features[rows], site.labels[rows]
    margins, targets = np.float32(LABEL_MARGIN) * (2 * labels - 1), labels.astype(np.float32)
    if (is_unlabelled := labels == NO_LABEL).any():
        margins[is_unlabelled] = _combine_margins(settings, publication, teachers, features[is_unlabelled])
        targets[is_unlabelled] = compute_leak_posterior(margins, get_review_parameters(settings))[
            is_unlabelled
        ]
    clips = center_views(settings.scaling, features)
    quiet_count = max(MIN_QUIET_COUNT, int(np.count_nonzero(targets < 0.5)))
    levels = np.sort(clips[..., : settings.scaling.band_count], axis=0)
    background = levels[int(BACKGROUND_QUANTILE * len(clips))]
    return ReviewedSite(
        site.sensor_index,
        clips,
        targets,
        clips[np.argsort(margins, kind="stable")[:quiet_count]],
        background,
        extract_sounds(clips[(targets > 0.5) & (margins > MIN_LEAK_MARGIN)], background),
        site.shared_sounds,
    )


def _get_statistics(clips: Floats, band_count: int) -> Floats:
    """Return a view [n, view count, TEMPORAL_STATISTIC_COUNT, used coarse bands] of `clips`."""
    shape = (*clips.shape[:2], TEMPORAL_STATISTIC_COUNT, COARSE_BAND_COUNT)
    return clips[..., FINE_BAND_COUNT:].reshape(shape)[..., : band_count // BANDS_PER_COARSE_BAND]


def _transplant_sounds(
    parameters: ReviewParameters, site: ReviewedSite, sounds: Floats, stream: _RandomStream
) -> Floats:
    """Add each sound's power, shifted and relative to the site's background, to a random quiet clip."""
    count, band_count = len(sounds), site.background.shape[-1]
    is_large = stream.draw_fractions(count) < parameters.large_shift_share
    shifts = stream.draw_signed(count, 1) * np.where(is_large, MAX_LARGE_SHIFT * band_count, MAX_SOUND_SHIFT)
    bands = (np.arange(band_count) + np.rint(shifts).astype(np.intp)[:, None]).clip(0, band_count - 1)
    mixed = stream.draw_rows(site.quiet_clips, count)
    gains = parameters.mean_sound_gain + stream.draw_signed(count, MAX_SOUND_GAIN)
    levels = site.background + gains[:, None, None]
    powers = np.expm1(np.take_along_axis(sounds, bands[:, None], axis=2))
    ratios = powers * np.exp(levels - mixed[..., :band_count])
    mixed[..., :band_count] += np.log1p(ratios)
    shares = (ratios / (1 + ratios)).reshape(*mixed.shape[:2], 1, -1, BANDS_PER_COARSE_BAND).mean(axis=-1)
    coarse_bands = bands[:, BANDS_PER_COARSE_BAND // 2 :: BANDS_PER_COARSE_BAND] // BANDS_PER_COARSE_BAND
    added = np.take_along_axis(_get_statistics(sounds, band_count), coarse_bands[:, None, None], axis=3)
    statistics = _get_statistics(mixed, band_count)
    statistics += shares * (added - statistics)
    return mixed


def _vary_clips(
    settings: TrainingSettings, site: ReviewedSite, clips: Floats, stream: _RandomStream
) -> Floats:
    """Return the features of `clips` over random quiet clips, with another gain, shifted in frequency."""
    scaling, parameters = settings.scaling, get_review_parameters(settings)
    count, offsets = len(clips), augmentation.get_offsets(scaling)
    features, noise = clips + offsets, stream.draw_rows(site.quiet_clips, count) + offsets
    levels = augmentation.NOISE_LEVEL_MEAN + stream.draw_signed(count, MAX_CLIP_GAIN)[:, None]
    rows = slice(int(parameters.mixed_share * count))
    for view in range(features.shape[1]):
        features[rows, view] = augmentation.mix_clips(
            scaling, features[rows, view], noise[rows, view], levels[rows]
        )
    features[..., : scaling.band_count] += stream.draw_signed(count, MAX_CLIP_GAIN)[:, None, None]
    return augmentation.shift_views(scaling, features, site.sensor_index, parameters.max_clip_shift)


def draw_review_batch(settings: TrainingSettings, step: int, site: ReviewedSite) -> LabelledClips:
    """Return the clips of the site's vote at `step`. Their labels are probabilities.

    No-leak sounds are transplanted too, so that a transplant's artifacts do not indicate a leak.
    """
    stream = _RandomStream(derive_key(settings.seed, REVIEW_STREAM, step, site.sensor_index))
    parameters = get_review_parameters(settings)
    rows = np.argsort(stream.draw_fractions(len(site.clips)), kind="stable")[: parameters.varied_clip_count]
    features, targets = [_vary_clips(settings, site, site.clips[rows], stream)], [site.targets[rows]]
    if site.shared_sounds:
        no_leak_sounds, leak_sounds = decode_shared_sounds(settings.scaling.band_count, site.shared_sounds)
        own_count = parameters.own_transplant_count * (len(site.leak_sounds) >= MIN_OWN_LEAK_COUNT)
        sounds = [
            stream.draw_rows(no_leak_sounds, parameters.transplants_per_class),
            stream.draw_rows(leak_sounds, parameters.transplants_per_class - own_count),
            stream.draw_rows(site.leak_sounds, own_count),
        ]
        transplants = _transplant_sounds(parameters, site, np.concatenate(sounds), stream)
        features.append(transplants + augmentation.get_offsets(settings.scaling))
        targets.append(np.arange(2, dtype=np.float32).repeat(parameters.transplants_per_class))
    return LabelledClips(np.concatenate(features), np.concatenate(targets))


def compute_review_votes(
    settings: TrainingSettings, publication: Publication, teachers: Teachers, sites: Iterable[Site]
) -> Floats:
    """Return the expected votes float32[site count, V] on the version `publication`."""
    reviewed = (review_site(settings, publication, teachers, site) for site in sites)
    batches = [draw_review_batch(settings, publication.step, site) for site in reviewed]
    return compute_expected_votes(settings, publication, batches)


def compute_review_vote(
    settings: TrainingSettings, publication: Publication, teachers: Teachers, site: Site
) -> Floats:
    """Return one sensor's expected vote float32[V]. The caller checks settings.min_vote_clip_count."""
    return np.asarray(compute_review_votes(settings, publication, teachers, [site])[0])
