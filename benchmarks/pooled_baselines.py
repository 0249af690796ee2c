"""Balanced accuracy of models that see the features directly, without federation, votes or masks.

The best pooled dense model, less 3 points, is a family's target accuracy. Each model kind is trained with
several configurations; the configuration and the decision threshold are selected on a tenth of the sensors,
never on the test clips. Needs PyTorch, which maskvote does not depend on:

    uv run --with torch==2.13.0 python benchmarks/pooled_baselines.py builtin --seeds 901 902 903

Every model sees both views of a clip. With --full-size, it trains on about 16,000 of the 200,000 sensors.
"""

import argparse
import itertools
import multiprocessing
from dataclasses import dataclass

import numpy as np
import torch
from torch import nn

from maskvote.model.clips import LabelledClips, concatenate_clips
from maskvote.model.evaluation import compute_balanced_accuracy, select_threshold
from maskvote.model.features import COARSE_BAND_COUNT, FINE_BAND_COUNT
from maskvote.model.scaling import fit_scaling
from maskvote.simulation.fleet_data import FleetData, generate_fleet_data
from maskvote.simulation.scenario import draw_district_sizes
from maskvote.training.augmentation import shift_frequencies

LONE_SENSOR_COUNT = 10
MAX_POOLED_SENSOR_COUNT = 16_000
VIEW_COUNT = 2


@dataclass(frozen=True)
class Recipe:
    kind: str  # linear | mlp | cnn
    width: int
    step_count: int
    weight_decay: float
    component_count: int = 0  # principal components of the input; 0 standardizes each feature instead
    noise: float = 0.0  # standard deviation of the augmentation noise on the features
    max_shift: int = 0  # in fine bands; the frequency shift that sensors also train with
    batch_size: int = 256


POOLED_RECIPES = [
    Recipe("cnn", 24, 2000, 0.1),
    Recipe("cnn", 24, 5000, 0.5, noise=0.1),
    Recipe("cnn", 40, 3000, 0.5),
    Recipe("cnn", 32, 5000, 0.3, max_shift=1),
    Recipe("mlp", 256, 2500, 0.3),
    Recipe("mlp", 256, 6000, 1.0, noise=0.2),
    Recipe("mlp", 256, 2500, 0.3, component_count=48),
    Recipe("mlp", 512, 5000, 1.0, component_count=64),
    Recipe("linear", 0, 2500, 0.01),
    Recipe("linear", 0, 2500, 0.01, component_count=64),
]
FULL_SIZE_RECIPES = [Recipe("cnn", 40, 16000, 0.1, batch_size=512)]
SMALL_SET_RECIPES = [
    Recipe("cnn", 24, 150, 0.5),
    Recipe("cnn", 24, 400, 0.5, noise=0.2),
    Recipe("cnn", 24, 800, 0.5, noise=0.4),
    Recipe("mlp", 256, 400, 1.0, noise=0.3),
    Recipe("mlp", 256, 400, 1.0, component_count=32, noise=0.3),
    Recipe("linear", 0, 400, 1.0, noise=0.3),
]


class SpectrumCnn(nn.Module):
    """Four strided convolutions along frequency, mean and maximum pooling, and a hidden layer."""

    def __init__(self, width: int, band_count: int) -> None:
        super().__init__()
        self.band_count = band_count
        widths = [5 * VIEW_COUNT + 1, width, width * 4 // 3, 2 * width, 2 * width]
        layers = []
        for index, kernel in enumerate((7, 5, 5, 5)):
            layers += [nn.Conv1d(widths[index], widths[index + 1], kernel, 2, kernel // 2), nn.ReLU()]
        self.body = nn.Sequential(*layers)
        self.head = nn.Sequential(nn.Linear(4 * width, 2 * width), nn.ReLU(), nn.Linear(2 * width, 1))

    def forward(self, centered: torch.Tensor) -> torch.Tensor:
        levels = centered[..., : self.band_count]
        mean = levels.mean(2, keepdim=True).expand_as(levels)
        temporal = centered[..., FINE_BAND_COUNT:].flatten(1).unflatten(1, (-1, COARSE_BAND_COUNT))
        temporal = temporal.repeat_interleave(FINE_BAND_COUNT // COARSE_BAND_COUNT, 2)[..., : self.band_count]
        positions = torch.linspace(-1, 1, self.band_count, device=levels.device).expand_as(levels[:, :1])
        hidden = self.body(torch.cat([2 * (levels - mean), 0.3 * mean, 2 * temporal, positions], 1))
        return self.head(torch.cat([hidden.mean(2), hidden.amax(2)], 1))


def build_model(recipe: Recipe, features: np.ndarray) -> nn.Module:
    """Return an untrained model that takes centered features."""
    if recipe.kind == "cnn":
        return SpectrumCnn(recipe.width, fit_scaling(features[-400:]).band_count)
    features = features.reshape(len(features), -1).astype(np.float64)
    projection = np.diag(1 / (features.std(0) + 0.05))
    if recipe.component_count:
        variances, vectors = np.linalg.eigh(np.cov((features @ projection).T))
        top = slice(-recipe.component_count, None)
        projection = projection @ vectors[:, top] / np.sqrt(variances[top] + 1)
    scaling = nn.Linear(*projection.shape, bias=False).requires_grad_(False)
    scaling.weight.copy_(torch.tensor(projection.T))
    widths = [projection.shape[1], *([recipe.width, recipe.width // 2] if recipe.kind == "mlp" else [])]
    layers = [nn.Flatten(), scaling]
    for index in range(1, len(widths)):
        layers += [nn.Linear(widths[index - 1], widths[index]), nn.ReLU(), nn.Dropout(0.2)]
    return nn.Sequential(*layers, nn.Linear(widths[-1], 1))


def predict_with_recipe(
    recipe: Recipe, train: LabelledClips, validation: LabelledClips, test: LabelledClips
) -> tuple[np.ndarray, np.ndarray]:
    """Train on class-balanced batches; return the scores less the threshold of (validation, test)."""
    torch.set_num_threads(1)
    torch.manual_seed(0)
    offsets = train.features.mean(0, dtype=np.float64).astype(np.float32)
    device = "cuda" if torch.cuda.is_available() and recipe.kind == "cnn" and len(train) > 400 else "cpu"
    model = build_model(recipe, train.features).to(device)
    centered = torch.tensor(train.features - offsets, device=device)
    scaling, labels = fit_scaling(train.features[-400:]), torch.tensor(train.labels, device=device).float()
    classes = [torch.where(labels == label)[0] for label in labels.unique()]
    optimizer = torch.optim.AdamW(model.parameters(), weight_decay=recipe.weight_decay, fused=True)
    peak_rate = 2e-2 if recipe.kind == "linear" else 3e-3
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, peak_rate, total_steps=recipe.step_count)
    for step in range(recipe.step_count):
        shape = (min(recipe.batch_size // 2, len(labels)),)
        rows = torch.cat([rows[torch.randint(len(rows), shape, device=device)] for rows in classes])
        batch = centered[rows]
        if recipe.max_shift:
            views = train.features[rows.cpu().numpy()].swapaxes(0, 1)
            shifted = np.stack(
                [shift_frequencies(scaling, view, step, recipe.max_shift) for view in views], 1
            )
            batch = torch.tensor(shifted - offsets, device=device)
        batch += recipe.noise * torch.randn_like(batch[:, :1])
        optimizer.zero_grad()
        nn.functional.binary_cross_entropy_with_logits(model(batch)[:, 0], labels[rows]).backward()
        optimizer.step()
        schedule.step()
    with torch.no_grad():
        scores = [
            model.eval()(torch.tensor(clips.features - offsets, device=device))[:, 0].cpu().numpy()
            for clips in (validation, test)
        ]
    threshold = select_threshold(scores[0], validation.labels)
    return scores[0] - threshold, scores[1] - threshold


def score_recipe(
    recipe: Recipe, train: LabelledClips, validation: LabelledClips, test: LabelledClips
) -> tuple[float, float]:
    """Return the (validation, test) balanced accuracy."""
    margins = predict_with_recipe(recipe, train, validation, test)
    return (
        compute_balanced_accuracy(margins[0] > 0, validation.labels),
        compute_balanced_accuracy(margins[1] > 0, test.labels),
    )


def list_jobs(fleet: FleetData) -> list[tuple]:
    """Return (baseline, *arguments of score_recipe). The two small-data baselines also get the validation
    sensors for selecting their recipe and threshold, which favors them."""
    stride = max(1, len(fleet.train) // MAX_POOLED_SENSOR_COUNT)
    sensors = [clips for clips in fleet.train[::stride] if len(clips)]
    sensors.sort(key=lambda clips: not clips.labels.any())  # so that the validation sensors include a leak
    validation = concatenate_clips(sensors[::10])
    others = [clips for index, clips in enumerate(sensors) if index % 10]
    pooled = concatenate_clips([*others, fleet.trusted])
    recipes = FULL_SIZE_RECIPES if stride > 1 else POOLED_RECIPES
    jobs = [(f"pooled {recipe.kind}", recipe, pooled) for recipe in recipes]
    if stride == 1:
        jobs += [("trusted clips alone", recipe, fleet.trusted) for recipe in SMALL_SET_RECIPES]
        with_leaks = [clips for clips in others if 0 < clips.labels.sum() < len(clips)]
        lone_sensors = with_leaks[:: max(1, len(with_leaks) // LONE_SENSOR_COUNT)][:LONE_SENSOR_COUNT]
        for index, clips in enumerate(lone_sensors):
            jobs += [(f"sensor {index}", recipe, clips) for recipe in SMALL_SET_RECIPES[::3]]
    return [(*job, validation, fleet.test) for job in jobs]


def select_accuracies(results: list[tuple[str, tuple[float, float]]]) -> dict[str, float]:
    """Return each baseline's test accuracy under its recipe with the best validation accuracy."""
    best = {name: test for name, (_, test) in sorted(results, key=lambda result: result[1][0])}
    if lone := [best.pop(name) for name in list(best) if name.startswith("sensor ")]:
        best["one sensor alone"] = float(np.mean(lone))
    return dict(sorted(best.items())) | {
        "target": max(best.get("pooled cnn", 0), best.get("pooled mlp", 0)) - 3
    }


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("fleets", nargs="+", metavar="FAMILY[,SIGNALS_KEY=SHARE...]")
    parser.add_argument("--seeds", type=int, nargs="+", default=[901, 902, 903])
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--full-size", action="store_true")
    parser.add_argument("--only", default="", help="the start of the baselines' names, such as 'pooled cnn'")
    arguments = parser.parse_args()
    pending = {}
    with multiprocessing.get_context("spawn").Pool(arguments.workers) as pool:
        for text, seed in itertools.product(arguments.fleets, arguments.seeds):
            family, *pairs = text.split(",")
            shares = {key: float(value) for key, value in (pair.split("=") for pair in pairs)}
            sizes = draw_district_sizes(
                seed, *((200_000, 400, 1.8, 7000) if arguments.full_size else (1000, 20, 0.6))
            )
            jobs = list_jobs(generate_fleet_data(family, seed, sizes, **shares))
            pending[text, seed] = [
                (name, pool.apply_async(score_recipe, job))
                for name, *job in jobs
                if name.startswith(arguments.only)
            ]
        for (text, seed), results in pending.items():
            accuracies = select_accuracies([(name, result.get()) for name, result in results])
            cells = ", ".join(f"{name} {accuracy:.1f}" for name, accuracy in accuracies.items())
            print(f"{text} seed {seed}: {cells}", flush=True)


if __name__ == "__main__":
    run_benchmark()
