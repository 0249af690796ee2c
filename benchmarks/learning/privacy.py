"""What a gateway can learn about a sensor's clips from its votes.

    python -m benchmarks.learning.privacy --cases 4 32 review4 review32 --families builtin --seeds 3001

A case is the number of clips per vote, after "review" for review votes on unlabelled clips, or after
"self" for those of a self-trained model.
The attacker knows every version and has clips from other sensors of the same fleet.

    spectrum   Gradient inversion of the clip that contributes most to the votes, whose index the attacker is
               told. The error is the RMS over the bands, in dB; "prior" is that of the fleet's mean spectrum.
               For a review vote, that clip is as the sensor varied it for its last vote.
    speech     Area under the ROC curve with which one vote tells whether a synthetic voice is in one of the
               clips, or in all of them. 0.5 is chance.
"""

import numpy as np
from msgspec.structs import replace

from benchmarks.learning import common
from maskvote.model.clips import LabelledClips
from maskvote.model.evaluation import compute_ranking_error
from maskvote.model.features import extract_features
from maskvote.model.mask import get_kept_shares
from maskvote.model.network import (
    apply_mask,
    compute_probabilities,
    compute_scores,
    run_backward,
    run_forward,
)
from maskvote.model.settings import select_enrollment_clips, select_shared_clips
from maskvote.model.views import flatten_views
from maskvote.simulation.fleet_data import generate_waveforms
from maskvote.simulation.in_process import run_in_process
from maskvote.simulation.sites import build_site
from maskvote.simulation.training_setup import load_fleet_data
from maskvote.training.augmentation import shift_frequencies
from maskvote.training.local_training import MAX_SHIFT, compute_expected_votes
from maskvote.training.review_votes import Teachers, draw_review_batch, review_site
from maskvote.training.shared_sounds import select_shared_sounds
from maskvote.training.vote import decode_votes, encode_votes
from maskvote.training.whitening import append_bias_inputs, get_whiteners

DB_PER_LEVEL = 10 / np.log(10)
VOTE_COUNTS, INVERTED_SENSOR_COUNT = (1, 12), 40
CANDIDATE_COUNT, COMPONENT_COUNT, ITERATION_COUNT, DIFFERENCE_STEP = 1500, 90, 20, 0.05
FOLD_COUNT = 5


def draw_batch(settings, publication, fleet, index, clips, teachers):
    """Return the clips that sensor `index` votes on: in a review round if there are `teachers`."""
    if teachers is None:
        return clips
    sounds = select_shared_sounds(settings.scaling, select_enrollment_clips(fleet.trusted), index)
    site = build_site(index, clips.select_rows(slice(0)), clips.features, sounds)
    return draw_review_batch(settings, publication.step, review_site(settings, publication, teachers, site))


def observe_votes(settings, publication, fleet, indexes, clips, teachers):
    """Return the decoded votes float32[n, V] of the sensors `indexes` on their `clips`."""
    shared = None if teachers else [select_shared_clips(fleet.trusted, index) for index in indexes]
    batches = [
        draw_batch(settings, publication, fleet, *pair, teachers) for pair in zip(indexes, clips, strict=True)
    ]
    arguments = (settings, publication.step + 1, indexes)
    return decode_votes(
        *arguments, encode_votes(*arguments, compute_expected_votes(settings, publication, batches, shared))
    )


def compute_directions(settings, publication, clip_index, views, has_common_errors=False):
    """Return float32[n, V]: the vote direction of each view as clip `clip_index`, with an RMS of 1 per layer.

    With `has_common_errors`, all rows use the first one's active units and scale, so that they are smooth.
    """
    period = 2 * MAX_SHIFT + 1
    shifted = shift_frequencies(
        settings.scaling, views.repeat(period, 0), publication.step + clip_index, MAX_SHIFT
    )
    network = apply_mask(settings, get_kept_shares(settings, publication.levels))
    forward = run_forward(network, shifted[::period])
    errors, layers = run_backward(network, forward, np.ones(len(views), np.float32)), []
    rows = slice(1 if has_common_errors else None)
    for whitener in get_whiteners(settings, publication.levels):
        inputs = append_bias_inputs(forward.inputs[whitener.layer_index]).transpose(1, 2, 0)
        layer = whitener.whiten_gradients(inputs @ errors[whitener.layer_index].transpose(1, 0, 2)[rows])
        layers.append(layer / (np.sqrt(np.mean(layer[rows] ** 2, axis=1, keepdims=True)) + 1e-12))
    return np.hstack(layers)


def invert_votes(settings, publications, votes, clip_index, candidates, directions):
    """Return the view that best explains `votes`, by Gauss-Newton steps under a normal prior.

    The search starts at the best of `candidates`, whose vote `directions` belong to the last publication.
    """
    mean, period = candidates.mean(axis=0), 2 * MAX_SHIFT + 1
    codes, deviations, components = np.linalg.svd((candidates - mean) / len(candidates) ** 0.5, False)
    basis = (deviations[:, None] * components)[:COMPONENT_COUNT]
    best = np.abs(directions @ np.sum(votes[::-period], axis=0)).argmax()
    code = codes[best, :COMPONENT_COUNT] * len(candidates) ** 0.5
    for _ in range(ITERATION_COUNT):
        views = (mean + code @ basis + np.pad(DIFFERENCE_STEP * basis, ((1, 0), (0, 0)))).astype(np.float32)
        precision, gradient = np.eye(COMPONENT_COUNT), -code
        for publication, vote in zip(publications, votes, strict=True):
            rows = compute_directions(settings, publication, clip_index, views, has_common_errors=True)
            rows *= rows[0] @ vote / (rows[0] @ rows[0] + 1e-12)
            jacobian, residual = (rows[1:] - rows[0]) / DIFFERENCE_STEP, vote - rows[0]
            precision = precision + jacobian @ jacobian.T / residual.var()
            gradient = gradient + jacobian @ residual / residual.var()
        code = code + 0.7 * np.linalg.solve(precision, gradient)
    return mean + code @ basis


def measure_spectra(run, fleet, clip_count, teachers):
    settings, bands = run.settings, slice(run.settings.scaling.band_count)
    candidates, last = flatten_views(fleet.test.features)[: -3 * CANDIDATE_COUNT : -3], run.publications[-1]
    directions = [compute_directions(settings, last, index, candidates) for index in range(2 * MAX_SHIFT + 1)]
    errors = {name: [] for name in ("prior", *(f"{count} votes" for count in VOTE_COUNTS))}
    for index in range(0, 10 * INVERTED_SENSOR_COUNT, 10):
        clips = fleet.train[index].select_rows(slice(clip_count))
        batch = draw_batch(settings, last, fleet, index, clips, teachers)
        scores = compute_scores(settings, get_kept_shares(settings, last.levels), batch.features)
        target = int(np.abs(compute_probabilities(scores) - batch.labels).argmax())
        estimates = [candidates.mean(axis=0)]
        for count in VOTE_COUNTS:
            publications = run.publications[-count:]
            votes = [
                observe_votes(settings, entry, fleet, [index], [clips], teachers)[0] for entry in publications
            ]
            start = directions[target % len(directions)]
            estimates.append(invert_votes(settings, publications, votes, target, candidates, start))
        for values, estimate in zip(errors.values(), estimates, strict=True):
            differences = (batch.features[target] - estimate)[:, bands]
            values.append(DB_PER_LEVEL * np.sqrt(np.mean(differences**2, axis=1)).min())
    return {
        f"spectrum, {name}, {label}": np.quantile(values, share)
        for name, values in errors.items()
        for label, share in (("median", 0.5), ("best tenth", 0.1))
    }


def synthesize_voice(sample_count, rate_hz, rng):
    """Return voiced syllables with a drifting pitch and two formants, at an RMS of 1."""
    times_s = np.arange(sample_count) / rate_hz
    drift, syllables = np.sin(
        2 * np.pi * (rng.uniform([[0.5], [3]], [[2], [5]]) * times_s + rng.random((2, 1)))
    )
    cycles = np.cumsum(rng.uniform(90, 240) * (1 + 0.1 * drift)) / rate_hz
    frequencies_hz, formants_hz = (
        np.fft.rfftfreq(sample_count, 1 / rate_hz),
        rng.uniform([300, 900], [800, 1900]),
    )
    response = sum(1 / np.hypot(1, (frequencies_hz - formant_hz) / 60) for formant_hz in formants_hz)
    voice = np.fft.irfft(np.fft.rfft(np.diff(np.floor(cycles), prepend=0)) * response, sample_count)
    voice *= np.maximum(syllables + 0.3, 0)
    return voice / voice.std()


def measure_detection(votes, is_positive):
    """Return the cross-validated area under the ROC curve of a kernel ridge regression on `votes`."""
    products = votes @ votes.T / votes.shape[1]
    kernel, scores = products + 10 * products**2, np.empty(len(votes))
    for fold in range(FOLD_COUNT):
        is_test = np.arange(len(votes)) % FOLD_COUNT == fold
        system = kernel[~is_test][:, ~is_test] + np.eye((~is_test).sum())
        scores[is_test] = kernel[is_test][:, ~is_test] @ np.linalg.solve(system, is_positive[~is_test] - 0.5)
    return 1 - compute_ranking_error(scores, is_positive) / 100


def measure_speech(run, fleet, clip_count, teachers):
    indexes, rng, rate_hz = range(len(fleet.train)), np.random.default_rng(0), fleet.source.sample_rate_hz
    has_voice, clips = np.array(indexes) % 2 == 1, {"one clip": [], "all clips": []}
    for index in indexes:
        quiet = fleet.train[index].select_rows(slice(clip_count))
        features = quiet.features
        if has_voice[index]:
            waveforms = generate_waveforms(fleet.source, index, "train")[0][:clip_count]
            voices = [row.std() * synthesize_voice(len(row), rate_hz, rng) for row in waveforms]
            features = extract_features(waveforms + voices, rate_hz)
        clips["one clip"].append(
            LabelledClips(np.concatenate([features[:1], quiet.features[1:]]), quiet.labels)
        )
        clips["all clips"].append(LabelledClips(features, quiet.labels))
    version = replace(run.publications[-1], step=0)
    return {
        f"speech in {name}": measure_detection(
            observe_votes(run.settings, version, fleet, indexes, own, teachers), has_voice
        )
        for name, own in clips.items()
    }


def measure_run(job):
    kind = job[0].rstrip("0123456789")
    scenario = common.build_family_scenario("none+self_training" if kind == "self" else "none", *job[1:])
    fleet = load_fleet_data(scenario, worker_count=1)
    run = run_in_process(scenario, fleet)
    teachers = Teachers(run.publications[-1], run.publications[0]) if kind else None
    arguments = (run, fleet, int(job[0].removeprefix(kind)), teachers)
    return measure_spectra(*arguments) | measure_speech(*arguments)


def run_benchmark():
    common.print_measurements(
        measure_run, common.create_parser(__doc__, ["4", "32", "review4", "review32"]).parse_args()
    )


if __name__ == "__main__":
    run_benchmark()
