"""Coverage-guided fuzzing of one target with Atheris (pip install atheris; Linux or macOS).

    python -m tests.fuzz.run_fuzzer TARGET [--seconds 60] [--output-directory DIR]

A failing input is written to DIR/TARGET-crash-*; `--replay FILE` runs it again.
Atheris leaks the result of each array comparison. If that ends a run, repeat it; the corpus in DIR is kept.
"""

import argparse
import sys
import tempfile
from pathlib import Path

import atheris

MEMORY_LIMIT_MIB = 2048
INPUT_TIMEOUT_S = 20


def run_fuzzer():
    with atheris.instrument_imports(include=["maskvote", "tomllib"], enable_loader_override=False):
        from tests.fuzz.all_targets import TARGETS

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target", choices=TARGETS)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--output-directory", type=Path, default=Path(tempfile.gettempdir(), "maskvote-fuzz"))
    parser.add_argument("--replay", type=Path)
    arguments = parser.parse_args()
    target, corpus_directory = TARGETS[arguments.target], arguments.output_directory / arguments.target
    if arguments.replay is not None:
        target.check_input(arguments.replay.read_bytes())
        return
    corpus_directory.mkdir(parents=True, exist_ok=True)
    for index, seed in enumerate(target.build_seeds()):
        (corpus_directory / f"seed-{index}").write_bytes(seed)
    options = {
        "max_total_time": arguments.seconds,
        "max_len": target.max_size_bytes,
        "rss_limit_mb": MEMORY_LIMIT_MIB,
        "timeout": INPUT_TIMEOUT_S,
        "artifact_prefix": f"{corpus_directory}-",
    }
    flags = [f"-{name}={value}" for name, value in options.items()]
    atheris.Setup([sys.argv[0], *flags, str(corpus_directory)], target.check_input)
    atheris.Fuzz()


if __name__ == "__main__":
    run_fuzzer()
