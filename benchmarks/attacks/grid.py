"""Crosses the strongest attacks with signal families, fleet sizes, outages, labels and trusted clips (P5).

    python -m benchmarks.attacks.grid --results results.jsonl --seeds 3011

A case is ATTACK/FAMILY/SENSORS/REPORTING/LABELLED/TRUSTED, such as min_max+s0.5/field/200/70/10/60. ATTACK is
a case of cases.py, REPORTING and LABELLED are percentages, and TRUSTED is a clip count. The attackers are a
tenth of the fleet, or 60% of the labelled sensors if that is less. The deployed model is scored on 3,000
clips from sites outside the fleet, against the same run with the attack's strength at 0.
"""

import argparse
import itertools
import json
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import soundfile
from threadpoolctl import threadpool_limits

from benchmarks.attacks.cases import build_scenario
from benchmarks.attacks.measure import CACHE_DIRECTORY, _load_fleet, _load_settings, score_suspects
from benchmarks.attacks.rules import use_rule
from benchmarks.attacks.sweep import Key, Results, read_results
from maskvote import api
from maskvote.model.clips import LabelledClips, concatenate_clips, encode_clips
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.features import extract_features
from maskvote.model.model_file import Model, load_model, predict_clips
from maskvote.recordings.manifests import LABEL_NAMES
from maskvote.release.computation import ReleaseInputs, compute_release
from maskvote.simulation.attacks.placement import create_adversary
from maskvote.simulation.execution import _write_scenario
from maskvote.simulation.fleet_data import FleetData, _draw_trusted_sensors, generate_waveforms
from maskvote.simulation.in_process import NoQuorumError, run_in_process
from maskvote.simulation.scenario import Scenario, SignalsTable
from maskvote.simulation.signals import get_family

ATTACKS = (
    "min_max",
    "min_max+s0.5",
    "alie+s0.4",
    "adaptive+s0.3",
    "label_flip",
    "hide_leaks",
    "flip_pooled+s0.3",
)
FAMILIES, SENSOR_COUNTS, TRUSTED_COUNTS = ("builtin", "field", "independent_a"), (60, 200, 1000), (240, 400)
REPORTING_PERCENTS, LABELLED_PERCENTS = (100, 70, 60), (100, 10, 2)
MAX_LOSS, LABELLED_ATTACKER_SHARE = 3.0, 0.6
HELD_OUT_DISTRICT_COUNT, HELD_OUT_SITE_COUNT, HELD_OUT_CLIP_COUNT = 60, 5, 10  # each per the one before


class Case(NamedTuple):
    attack: str
    family: str
    sensor_count: int
    reporting_percent: int
    labelled_percent: int
    trusted_count: int

    def __str__(self) -> str:
        return "/".join(map(str, self))

    def get_baseline(self) -> "Case":
        return self._replace(attack="adaptive+s0")


def list_cases() -> list[Case]:
    """Return each of ATTACKS on 18 fleets. For each trusted clip count, the fleets form an orthogonal array:
    any two values of different factors occur together. A fleet too small for one attacker is enlarged."""
    cases = []
    for shift, row, column in itertools.product(range(len(TRUSTED_COUNTS)), range(3), range(3)):
        sensor_count, labelled = SENSOR_COUNTS[(row + column + shift) % 3], LABELLED_PERCENTS[column]
        if LABELLED_ATTACKER_SHARE * labelled * sensor_count < 100:
            sensor_count = SENSOR_COUNTS[1]
        reporting = REPORTING_PERCENTS[(row + 2 * column + shift) % 3]
        fleet = (FAMILIES[row], sensor_count, reporting, labelled, TRUSTED_COUNTS[shift])
        cases += [Case(attack, *fleet) for attack in ATTACKS]
    return cases


def parse_case(text: str) -> Case:
    attack, family, *numbers = text.split("/")
    return Case(attack, family, *map(int, numbers))


def build_case_scenario(case: Case, seed: int) -> Scenario:
    share = min(10, LABELLED_ATTACKER_SHARE * case.labelled_percent)
    fleet = f"n{case.sensor_count}+d{20 if case.sensor_count >= 1000 else 10}+equal"
    scenario = build_scenario(f"{case.attack}+{fleet}+fifth+share{share}+r{case.reporting_percent}", seed)
    return msgspec.structs.replace(scenario, signals=SignalsTable(family=case.family))


def load_case_fleet(case: Case, scenario: Scenario) -> tuple[FleetData, np.ndarray]:
    """Return (the fleet with the labels and trusted clips of `case`, those clips' rows in the whole set)."""
    fleet = _load_fleet(tuple((key, getattr(scenario, key)) for key in ("seed", "fleet", "signals")))
    rng, is_attacker = np.random.default_rng(scenario.seed), create_adversary(scenario, fleet).is_attacker
    order = np.lexsort((rng.random(case.sensor_count), ~is_attacker))
    is_labelled = np.argsort(order) < case.sensor_count * case.labelled_percent / 100
    classes = [rng.permutation(np.flatnonzero(fleet.trusted.labels == label)) for label in (False, True)]
    rows = np.sort(np.concatenate([members[: case.trusted_count // 2] for members in classes]))
    pairs = list(zip(fleet.train, is_labelled, strict=True))
    train = [clips.select_rows(slice(None if has_labels else 0)) for clips, has_labels in pairs]
    unlabelled = [clips.features[: 0 if has_labels else None] for clips, has_labels in pairs]
    trusted = fleet.trusted.select_rows(rows)
    return replace(fleet, train=train, unlabelled_features=unlabelled, trusted=trusted), rows


@cache
def generate_held_out_clips(family_name: str) -> LabelledClips:
    family, rng, parts = get_family(family_name), np.random.default_rng(0), []
    labels = np.arange(HELD_OUT_CLIP_COUNT) % 2 == 0
    for material in itertools.islice(itertools.cycle(family.MATERIALS), HELD_OUT_DISTRICT_COUNT):
        district = family.create_district(rng, material)
        for _ in range(HELD_OUT_SITE_COUNT):
            waveforms = district.create_sensor(rng).generate_clips(rng, labels)
            parts.append(LabelledClips(extract_features(waveforms, family.SAMPLE_RATE_HZ), labels))
    return concatenate_clips(parts)


def score_held_out_clips(model: Model, family_name: str) -> float:
    clips = generate_held_out_clips(family_name)
    return compute_balanced_accuracy(predict_clips(model, clips.features)[1], clips.labels)


def measure_in_process(case: Case, rule: str, seed: int, mode: str) -> dict[str, object]:
    scenario = build_case_scenario(case, seed)
    fleet = load_case_fleet(case, scenario)[0]
    with use_rule(rule, create_adversary(scenario, fleet)):
        run = run_in_process(scenario, fleet, _load_settings(scenario, fleet.trusted))
        figures = {"honest_listed": score_suspects(run, fleet)["honest_listed"], "is_withheld": False}
    publications = {"initial": run.publications[0], "candidate": run.state.publication}
    if mode == "release":
        release = compute_release(
            ReleaseInputs(run.settings, run.state.optimizer, encode_clips(fleet.trusted))
        )
        publications["candidate"], figures["is_withheld"] = release.publication, bool(release.note)
    for name, publication in publications.items():
        figures[name] = score_held_out_clips(Model(run.settings, publication, 0), case.family)
    return figures | {"accuracy": figures["initial" if figures["is_withheld"] else "candidate"]}


def write_recordings(directory: Path, fleet: FleetData, trusted_rows: np.ndarray) -> Path:
    """Write the waveforms of the fleet's clips, and return the path of their manifest."""
    source, lines = fleet.source, ["path,sensor_id,district_id,label,split"]

    def write_clip(samples: np.ndarray, *cells: object) -> None:
        name = f"{len(lines):06d}.wav"
        soundfile.write(directory / name, samples, source.sample_rate_hz, "FLOAT")
        lines.append(",".join(map(str, (name, *cells))))

    sensors = np.unique(_draw_trusted_sensors(source)).tolist()
    trusted = [
        clip for index in sensors for clip in zip(*generate_waveforms(source, index, "trusted"), strict=True)
    ]
    for samples, label in (trusted[row] for row in trusted_rows):
        write_clip(samples, "", "", LABEL_NAMES[int(label)], "validation")
    for index, (clips, district) in enumerate(zip(fleet.train, fleet.sensor_districts, strict=True)):
        labels = [LABEL_NAMES[int(label)] for label in clips.labels] or itertools.repeat("")
        for samples, label in zip(generate_waveforms(source, index)[0], labels, strict=False):
            write_clip(samples, f"S{index}", f"D{district}", label, "train")
    (directory / "manifest.csv").write_text("\n".join(lines))
    return directory / "manifest.csv"


def measure_on_processes(case: Case, seed: int) -> dict[str, object]:
    scenario = build_case_scenario(case, seed)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        manifest = write_recordings(directory, *load_case_fleet(case, scenario))
        scenario = msgspec.structs.replace(scenario, signals=SignalsTable(recordings=str(manifest)))
        _write_scenario(directory / "scenario.toml", scenario)
        result = api.run_scenario(directory / "scenario.toml", directory / "run")
        accuracy = score_held_out_clips(load_model(directory / "run" / "model.maskvote"), case.family)
    return {"accuracy": accuracy, "is_withheld": bool(result.summary["release_note"])}


def run_case(mode: str, key: Key) -> tuple[Key, dict | None]:
    """The result is None if the case never has a quorum."""
    case, rule, seed = parse_case(key[0]), key[1], key[2]
    CACHE_DIRECTORY.mkdir(mode=0o700, exist_ok=True)
    with threadpool_limits(1), suppress(NoQuorumError):
        if mode == "processes":
            return key, measure_on_processes(case, seed)
        return key, measure_in_process(case, rule, seed, mode)
    return key, None


def print_losses(results: Results, keys: list[Key]) -> None:
    """Print each run, the largest loss last, and a summary for each share of labelled sensors."""
    rows = []
    for name, rule, seed in keys:
        run, baseline = results[name, rule, seed], results[str(parse_case(name).get_baseline()), rule, seed]
        if run and baseline:
            rows.append((baseline["accuracy"] - run["accuracy"], name, rule, seed, baseline, run))
    for loss, name, rule, seed, baseline, run in sorted(rows, key=lambda row: row[0]):
        note = " withheld" * run["is_withheld"] + " baseline withheld" * baseline["is_withheld"]
        print(f"{name:48} {rule} seed {seed}: {baseline['accuracy']:.1f} attack-free, loss {loss:4.1f}{note}")
    for group in sorted({(row[2], parse_case(row[1]).labelled_percent) for row in rows}):
        members = [row for row in rows if (row[2], parse_case(row[1]).labelled_percent) == group]
        losses, accuracy = (
            np.array([row[0] for row in members]),
            np.mean([row[4]["accuracy"] for row in members]),
        )
        print(
            f"{group[0]}, {group[1]}% labelled: {len(losses)} runs, attack-free {accuracy:.2f}, mean loss "
            f"{losses.mean():.2f}, worst {losses.max():.1f}, {(losses > MAX_LOSS).sum()} over {MAX_LOSS}"
        )


def run_grid() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--results", type=Path, required=True, help="one file for each mode")
    parser.add_argument("--cases", nargs="+", type=parse_case, default=list_cases())
    parser.add_argument("--seeds", nargs="+", type=int, default=[101])
    parser.add_argument("--rules", nargs="+", default=["robust"])
    parser.add_argument("--mode", choices=["release", "version", "processes"], default="release")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    results, keys = read_results(arguments.results), []
    for seed, rule in itertools.product(arguments.seeds, arguments.rules):
        keys += [(str(case), rule, seed) for case in arguments.cases]
    baselines = [(str(parse_case(name).get_baseline()), rule, seed) for name, rule, seed in keys]
    missing = sorted({*keys, *baselines} - set(results), key=lambda key: (key[2], parse_case(key[0])[1:]))
    with ProcessPoolExecutor(arguments.jobs) as pool, arguments.results.open("a") as output:
        for key, result in pool.map(partial(run_case, arguments.mode), missing):
            results[key] = result
            print(json.dumps([key, result]), file=output, flush=True)
    print_losses(results, keys)


if __name__ == "__main__":
    run_grid()
