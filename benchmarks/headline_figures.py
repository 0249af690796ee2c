"""Print latency and CPU figures on one machine, one JSON line per case. Load tests invite every sensor.

python benchmarks/headline_figures.py latency failures
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

FULL_SIZE = """
[fleet]
sensors = 200000
districts = 400
size_spread = 1.8
max_district_size = 7000
[availability]
miss_rate = 0.4
late_share = 0.02
"""
FULL_INVITATION = (
    "[aggregation]\ncohort_size = 1000000\n[radio]\nchannel_count = 64\ngateway_duty_cycle = 1\n"
)
LARGEST_GATEWAY = "gateway:30"  # of FULL_SIZE with seed 1
# By round. The leader's faults are far enough apart for it to return in between.
FAULTS = {
    2: ("cloud:leader", "kill"),
    3: (LARGEST_GATEWAY, "pause"),
    4: ("cloud:leader", "pause"),
    5: (LARGEST_GATEWAY, "kill"),
}
THROUGHPUT_ROUND_COUNTS = (10, 40)


def run_scenario(command, text, is_verified=False):
    with tempfile.TemporaryDirectory() as directory:
        scenario, output = Path(directory) / "scenario.toml", Path(directory) / "run"
        scenario.write_text(text)
        executable = Path(sys.executable).with_name("maskvote")
        subprocess.run(
            [executable, command, scenario, "--output-directory", output],
            check=True,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        if is_verified:
            subprocess.run([executable, "verify", output], check=True, stdout=subprocess.DEVNULL)
        return json.loads((output / "summary.json").read_text())


def run_load_test(text, is_verified=False):
    return run_scenario("load-test", text + FULL_INVITATION, is_verified)


def sum_server_cpu_s(summary):
    return sum(summary["processes"][role]["cpu_seconds"] for role in ("cloud", "gateway"))


def measure_latency(arguments):
    return summarize_load_test(f"rounds = {arguments.rounds}\n{FULL_SIZE}", is_verified=True)


def measure_growth(_):
    """Three rounds of the full-size fleet, and of one five times as large."""
    large = FULL_SIZE.replace("200000", "1000000").replace("districts = 400", "districts = 2000")
    return {
        name: summarize_load_test(f"rounds = 3\n{text}") for name, text in (("1x", FULL_SIZE), ("5x", large))
    }


def measure_slow_backhaul(_):
    """Two rounds at 20 kbit/s, with the largest district of the full-size fleet and four of the mean size."""
    fleet = "[fleet]\ndistrict_sizes = [7000, 500, 500, 500, 500]\n[backhaul]\nbits_per_second = 20000\n"
    return summarize_load_test(f"rounds = 2\n{fleet}[timeouts]\ndeployed = true\n")


def summarize_load_test(text, is_verified=False):
    summary = run_load_test(text, is_verified)
    return {
        "round_max_s": [round(row["commit_latency_s"], 2) for row in summary["rounds"]],
        "latency_s": {name: round(value, 3) for name, value in summary["commit_latency_s"].items()},
        "total_cpu_s": {
            role: round(summary["processes"][role]["cpu_seconds"]) for role in ("cloud", "gateway")
        },
        "phase_p50_s": {name: round(value["p50"], 3) for name, value in summary["phase_latency_s"].items()},
        "peak_memory_mb": {role: value["peak_memory_mb_max"] for role, value in summary["processes"].items()},
        "cpu_us_per_vote": round(1e6 * sum_server_cpu_s(summary) / summary["votes_counted"]),
        "serving_cpu_s": summary.get("serving_cpu_seconds"),
        "backhaul_bytes": summary["backhaul_bytes_per_round"],
        "votes_acknowledged": summary["votes_acknowledged"],
        "votes_saved": summary.get("votes_saved"),
        "votes_counted": summary["votes_counted"],
        "wall_s": round(summary["wall_seconds"]),
    }


def measure_failures(_):
    faults = "".join(
        f'[[fault]]\nround = {number}\nphase = "report"\nduration_s = 3.0\n'
        f'target = "{target}"\naction = "{action}"\n'
        for number, (target, action) in FAULTS.items()
    )
    rounds = run_load_test(f"rounds = {max(FAULTS)}\n{FULL_SIZE}{faults}")["rounds"]
    return {
        " ".join(fault): round(rounds[number - 1]["commit_latency_s"], 2) for number, fault in FAULTS.items()
    }


def measure_throughput(_):
    """The difference between a long and a short run leaves out start-up, as the Flower benchmark does."""
    figures = {}
    for district_count in (2, 20):
        fleet = f"[fleet]\nsensors = 1000\ndistricts = {district_count}\n[availability]\nmiss_rate = 0\n"
        short, long = (run_load_test(f"rounds = {count}\n{fleet}") for count in THROUGHPUT_ROUND_COUNTS)
        cpu_s, vote_count = (
            sum_server_cpu_s(long) - sum_server_cpu_s(short),
            long["votes_counted"] - short["votes_counted"],
        )
        figures[f"cpu_us_per_vote_{district_count}_gateways"] = round(1e6 * cpu_s / vote_count)
    return figures


def measure_training(_):
    summary = run_scenario(
        "simulate", 'rounds = 40\n[fleet]\nsize_spread = 0.6\n[[attack]]\nkind = "adaptive"\n'
    )
    return {
        name: round(summary[name], 1) for name in ("wall_seconds", "balanced_accuracy", "radio_seconds_mean")
    }


CASES = {
    "latency": measure_latency,
    "failures": measure_failures,
    "growth": measure_growth,
    "slow_backhaul": measure_slow_backhaul,
    "throughput": measure_throughput,
    "training": measure_training,
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--rounds", type=int, default=20, help="of the latency case")
    arguments = parser.parse_args()
    for case in arguments.cases:
        print(json.dumps({"case": case} | CASES[case](arguments)), flush=True)
