"""Runs maskvote on separate Linux machines, and checks the record. __init__.py has a whole run."""

import argparse
import math
import os
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

from benchmarks.multi_machine.checks import print_accuracy, run_checks
from benchmarks.multi_machine.deployment import provision_run
from benchmarks.multi_machine.latency import print_latency
from benchmarks.multi_machine.node_process import parse_peak_fault
from benchmarks.multi_machine.operator_client import OperatorClient
from benchmarks.multi_machine.sensors import run_sensors
from benchmarks.multi_machine.supervisor import Supervisor
from benchmarks.multi_machine.transfer import receive_records, send_records
from maskvote.consensus.snapshot import RETAINED_ENTRY_COUNT
from maskvote.simulation.attacks.kinds import KINDS

PATH_HELP = {
    "deployment": "the output of `provision`, copied to every machine",
    "records": "must be on a file system that keeps its writes through the faults",
    "state": "the disk under test",
}


def create_parser():
    parser = argparse.ArgumentParser("python -m benchmarks.multi_machine", description=__doc__)
    subparsers = parser.add_subparsers(required=True)

    def add_command(name, function, description, *path_names):
        command = subparsers.add_parser(name, help=description, description=description)
        command.set_defaults(function=function)
        for path_name in path_names:
            command.add_argument(f"--{path_name}", type=Path, required=True, help=PATH_HELP[path_name])
        return command.add_argument

    add = add_command("provision", provision_run, "Create the keys and bundles.", "deployment")
    add("--cloud-hosts", nargs="+", required=True)
    add("--gateway-hosts", nargs="+", required=True)
    add("--first-port", type=int, default=7000)
    add("--sensors", type=int, default=200_000)
    add("--gateways", type=int, default=400)
    add("--period-s", type=float, default=15.0)
    add("--own-clips", action="store_true", help="the clips and attackers of scenarios/full_size.toml")
    add("--rounds", type=int, help="default: 200, or with --own-clips as `maskvote init` chooses it")
    add("--cohort-size", type=int, help="default: as `maskvote init` chooses it")
    add("--width", type=int, help="of the network")
    add("--seed", type=int, default=1)
    add("--poll-interval-s", type=float, help="default: 44 periods, for which a round may then wait")
    add("--unlabelled-percent", type=int, default=0, help="above 40, the schedule ends with review rounds")
    add("--radio-bits-per-second", type=float, help="gives the gateways a channel plan and a duty cycle")
    add("--gateway-duty-cycle", type=float, default=0.1, help="with --radio-bits-per-second")
    add("--broadcast-address", default="", help="with --radio-bits-per-second; such as 127.255.255.255:6999")

    add = add_command(
        "nodes", lambda options: Supervisor(options).run_nodes(), "Run this host's nodes.", *PATH_HELP
    )
    add("--host", required=True, help="as given to `provision`")
    add("--downtime-s", type=float, nargs=2, default=(0.0, 6.0), help="range of a kill's or pause's duration")
    add("--fault-gap-s", type=float, help="mean time between kills, pauses, and disk faults")
    add("--partition-gap-s", type=float, help="mean time between partitions among this host's nodes")
    add("--wrong-clock-gap-s", type=float, help="mean time between steps of one node's wall clock")
    add("--full-disk-gap-s", type=float, help="mean time between the times in which one node's disk is full")
    add("--faults-until", type=float, default=math.inf, help="Unix time")
    add("--wipe-disks", action="store_true", help="start with empty state directories")
    add("--retained-entries", type=int, default=RETAINED_ENTRY_COUNT, help="fewer cause compaction")
    add("--lying-gateway", action="append", default=[], metavar="NAME", help="it forges and drops data")
    add(
        "--peak-fault",
        type=parse_peak_fault,
        action="append",
        default=[],
        metavar="NODES:ACTION:EVENT:ROUNDS",
    )

    add = add_command("sensors", run_sensors, "Run a range of the sensors.", "deployment", "records")
    add("--first", type=int, required=True)
    add("--count", type=int, required=True)
    add("--workers", type=int, default=os.cpu_count())
    add("--state", type=Path, help="gives the sensors a disk, so that they can be restarted")
    add(
        "--disk-fault",
        choices=("wipe_disk", "restore_old_disk"),
        help="with --state: start with an empty state directory, or with that of the previous start",
    )
    add("--seconds-per-hour", type=float, default=3600.0, help="the radio budget; a real sensor has 30")
    add("--max-datagram-bytes", type=int, default=1024, help="a small limit makes the transfers use bursts")
    add("--clock-offset-h", type=int, default=0, help="by which the sensors' wall clocks are ahead")
    add("--miss-rate", type=float, default=0.4)
    add("--loss-rate", type=float, default=0.0, help="share of the datagrams that are lost, each way")
    add("--late-share", type=float, default=0.02, help="share of the votes that are sent at the deadline")
    add("--attacker-percent", type=int, default=0)
    add("--attack", choices=KINDS, default="adaptive")
    add("--alarm-gap-s", type=float, help="mean time between the starts and ends of each worker's alarms")
    add("--hello-rate", type=float, help="hellos per second with which each worker floods one gateway")
    add("--rollout-s", type=float, default=0, help="after SIGTERM, run this long to get the last release")

    add = add_command(
        "operator",
        lambda options: OperatorClient(options).run_commands(),
        "Operate.",
        "deployment",
        "records",
    )
    add("--command-gap-s", type=float, help="mean time between commands; without it, only the status is read")
    add(
        "--maintenance-gap-s", type=float, help="on one machine: time between key changes, restores and plans"
    )
    add(
        "--topology-gap-s",
        type=float,
        help="on one machine: time between added gateways, reassigned districts and moved sensors",
    )
    add("--enrollment-gap-s", type=float, help="time between enrollments of sensors, which never wake")
    add("--recovery-gap-s", type=float, help="time between attempts at an override and a restore")

    add = add_command("send-records", send_records, "Send this machine's records.", "records")
    add("--address", required=True)
    add = add_command("receive-records", receive_records, "Receive the others' records.", "records")
    add("--address", required=True)
    add("--senders", type=int, required=True)

    add_command("check", run_checks, "Check the gathered records.", "deployment", "records")
    add_command("accuracy", print_accuracy, "Print the last release's accuracy.", "deployment", "records")
    add = add_command("latency", print_latency, "Print the commit latency.", "deployment", "records")
    add("--rounds", type=int, nargs=2, required=True, help="the first and last round under full load")
    return parser


if __name__ == "__main__":
    arguments = create_parser().parse_args()
    arguments.function(arguments)
