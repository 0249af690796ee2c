"""Simulates a fleet's nightly reports, and caches them beside the ground truth."""

import dataclasses
import pickle
from pathlib import Path

import numpy as np

from benchmarks.fleet_year import acoustics
from benchmarks.fleet_year.pipe_fleet import GRID_COLUMN_COUNT, GRID_ROW_COUNT, PipeFleet, Settings
from benchmarks.fleet_year.releases import load_releases
from maskvote.field.nights import compute_score_bins

MISSING_SHARE, RELEASE_NIGHT, RELEASE_SHIFT = 0.05, 120, 1.5
DISTRICT_DISTANCE_M = 20_000
AUDIO_SETTINGS = {
    "district_count": len(acoustics.SPACINGS_M),
    "night_count": 90,
    "leaks_per_sensor_year": 0.35,
    "sound_rate_factor": 10,
    "season_nights": (70, 90),
}
CASES = {
    "standard": {},
    "hide": {"liar_behavior": "hide"},
    "hide_clustered": {"liar_behavior": "hide", "is_clustered": True},
    "forge": {"liar_behavior": "forge"},
    "forge_clustered": {"liar_behavior": "forge", "is_clustered": True},
    "release": {},  # From RELEASE_NIGHT on, the second release scores, RELEASE_SHIFT higher.
    "second_release": {},  # The control of `release`: that release scores every night.
    "no_season": {"season_nights": (0, 0)},
    "noisy": {"sound_rate_factor": 3.0},
    "all_jet_kinds": {"has_all_jet_kinds": True},
    "three_clips": {"clips_per_night": 3},
    "audio": AUDIO_SETTINGS,  # Every clip is synthesized, and scored by the product.
}


@dataclasses.dataclass(frozen=True)
class FleetYear:
    """The reports are [night, sensor], and a missing one is 0. The other arrays are those of PipeFleet."""

    settings: Settings
    districts: np.ndarray
    neighbors: np.ndarray
    sources: np.recarray
    links: np.recarray
    link_snrs_db: np.ndarray
    score_bins: np.ndarray
    is_uncertain: np.ndarray
    levels: np.ndarray  # [night, sensor, band]: each band's lowest level, in steps of 0.5 dB
    releases: np.ndarray  # [night]

    def compute_positions_m(self) -> np.ndarray:
        """Return [sensor, 2]. A grid's spacing is the mean length of its pipes."""
        cells = np.arange(len(self.districts)) % (GRID_ROW_COUNT * GRID_COLUMN_COUNT)
        spacings_m = 0.9 * acoustics.SPACINGS_M[self.districts % len(acoustics.SPACINGS_M)]
        positions_m = np.column_stack(np.divmod(cells, GRID_COLUMN_COUNT)) * spacings_m[:, None]
        return positions_m + np.column_stack(np.divmod(self.districts, 7)) * DISTRICT_DISTANCE_M


def simulate_fleet(directory: Path, case: str, seed: int) -> FleetYear:
    emulator, models = pickle.loads((directory / "emulator.pickle").read_bytes()), load_releases(directory)
    settings, rng = Settings(seed, **CASES[case]), np.random.default_rng([seed, 6])
    fleet, nights = PipeFleet(settings, keeps_spectra=case == "audio"), []
    for night, scenes in enumerate(fleet.iterate_scenes()):
        if case == "audio":
            chunks = np.arange(fleet.sensor_count).reshape(-1, 100)
            clips = np.concatenate([fleet.render_reports(scenes[0], chunk, models, rng) for chunk in chunks])[
                None
            ]
        else:
            clips = np.array(
                [emulator.draw_reports(fleet.compute_band_powers(scene), rng) for scene in scenes]
            )
        release = int(case == "second_release" or (case == "release" and night >= RELEASE_NIGHT))
        is_reported = np.random.default_rng([seed, 7, night]).random(fleet.sensor_count) >= MISSING_SHARE
        is_reported |= night == 0
        bins = compute_score_bins(np.median(clips[..., release], 0), -RELEASE_SHIFT * release)
        levels = np.rint(2 * (clips[..., 2:10].min(0) + 115)).clip(1, 255).astype(np.uint8)
        is_uncertain = (clips[..., 10].mean(0) > 0.5) & is_reported
        nights.append((bins * is_reported, is_uncertain, levels * is_reported[:, None], 1 + release))
    truth = fleet.districts, fleet.neighbors, fleet.sources, fleet.links, fleet.link_snrs_db
    return FleetYear(settings, *truth, *map(np.array, zip(*nights, strict=True)))


def load_fleet(directory: Path, case: str, seed: int) -> FleetYear:
    if not (path := directory / f"{case}_{seed}.pickle").exists():
        path.with_suffix(".partial").write_bytes(pickle.dumps(simulate_fleet(directory, case, seed)))
        path.with_suffix(".partial").replace(path)
    return pickle.loads(path.read_bytes())
