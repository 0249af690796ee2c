"""A pipe network on synthesized audio (journal/audio-network.md).

python -m benchmarks.audio_network train MODEL
python -m benchmarks.audio_network cache MODEL CACHE.npz --seed 1
python -m benchmarks.audio_network export DIRECTORY --seed 1 --sensor-count 300
python -m benchmarks.audio_network score DIRECTORY_OR_CACHE VISITS.csv
"""

import argparse
import json
from dataclasses import MISSING, fields
from pathlib import Path

from benchmarks.audio_network.cache import load_cache, save_cache, score_fleet
from benchmarks.audio_network.export import export_network, load_exported_settings
from benchmarks.audio_network.network import NetworkSettings, create_network
from benchmarks.audio_network.training import train_model
from benchmarks.audio_network.truth import AUDIBLE_SNR_DB, GroundTruth
from benchmarks.audio_network.visits import read_visits, score_visits
from maskvote.errors import InputError
from maskvote.model.model_file import load_model, save_model


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    train, cache, export, score = map(commands.add_parser, ("train", "cache", "export", "score"))
    for command in (train, cache):
        command.add_argument("model", type=Path)
    for command in (cache, export):
        command.add_argument("output", type=Path)
        for field in fields(NetworkSettings):
            option, is_required = "--" + field.name.replace("_", "-"), field.default is MISSING
            command.add_argument(option, type=field.type, default=field.default, required=is_required)
    for command in (train, cache, export):
        command.add_argument("--workers", type=int, default=4)
    train.add_argument("--seed", type=int, default=700)
    score.add_argument("network", type=Path, help="an exported directory or a cache")
    score.add_argument("visits", type=Path)
    score.add_argument("--audible-snr-db", type=float, default=AUDIBLE_SNR_DB)
    return parser


def print_score(arguments):
    path = arguments.network
    network = create_network(load_exported_settings(path) if path.is_dir() else load_cache(path).settings)
    visits = read_visits(arguments.visits, network)
    score = score_visits(GroundTruth(network), visits, arguments.audible_snr_db)
    rows = [
        {"sensor_id": network.sensor_ids[visit.sensor], "night": visit.night, "cause": outcome.cause}
        for visit, outcome in zip(visits, score.outcomes, strict=True)
    ]
    print(json.dumps({"visits": rows, **score.summarize_figures()}, indent=1))


def run_command(arguments):
    if arguments.command == "train":
        save_model(arguments.model, train_model(arguments.seed, arguments.workers))
    elif arguments.command == "score":
        print_score(arguments)
    else:
        settings = NetworkSettings(*(getattr(arguments, field.name) for field in fields(NetworkSettings)))
        if arguments.command == "cache":
            save_cache(
                arguments.output, score_fleet(settings, load_model(arguments.model), arguments.workers)
            )
        else:
            export_network(settings, arguments.output, arguments.workers)


if __name__ == "__main__":
    parser = create_parser()
    try:
        run_command(parser.parse_args())
    except InputError as error:
        parser.error(str(error))
