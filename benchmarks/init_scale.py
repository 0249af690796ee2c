"""Times `maskvote init` with default options on a fleet in uneven districts.

Usage: python -m benchmarks.init_scale [--sensors 2000000] [--districts 2000]
"""

import argparse
import resource
import tempfile
from pathlib import Path

from benchmarks.operator_scale import measure_s, run_maskvote, write_fleet
from maskvote.simulation.fleet_data import draw_district_sizes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sensors", type=int, default=2_000_000)
    parser.add_argument("--districts", type=int, default=2000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        run_maskvote("example", directory / "example")
        sizes = draw_district_sizes(1, options.sensors, options.districts)
        files = write_fleet(directory / "fleet.csv", "S", sizes), directory / "example/trusted/labels.csv"
        duration_s = measure_s(
            lambda: run_maskvote(
                "init", *files, "-o", directory / "cluster", "--broadcast-address", "239.255.0.1:5684"
            )
        )
    memory_mb = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1000
    print(f"{options.sensors} sensors: init {duration_s:.1f} s, largest process {memory_mb:.0f} MB")


if __name__ == "__main__":
    main()
