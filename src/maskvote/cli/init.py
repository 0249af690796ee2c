"""`maskvote init` and `maskvote example`."""

import dataclasses
import math
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from maskvote.atomic_files import create_directory, require_empty_directory
from maskvote.cli.radio_options import (
    BroadcastAddress,
    BroadcastRounds,
    CommonChannel,
    GatewayDutyCycle,
    validate_radio_options,
)
from maskvote.errors import InputError
from maskvote.field.night_calendar import DEFAULT_TIME_ZONE, parse_time_zone
from maskvote.training.plan_radio import DEFAULT_DUTY_CYCLE, RadioSettings


class RecipeOption(StrEnum):
    TEACHER = "teacher"
    SELF_TRAINING = "self_training"


def run_init_command(
    fleet: Annotated[
        Path, typer.Argument(help="CSV: sensor_id, district_id; optional gateways, coordinates and address.")
    ],
    trusted: Annotated[Path, typer.Argument(help="CSV: path, label. The utility's own labelled clips.")],
    output_directory: Annotated[Path, typer.Option("--output-directory", "-o", help="Absent or empty.")],
    nodes: Annotated[
        Path | None, typer.Option(help="CSV: node, address, client_address. Default: all on 127.0.0.1.")
    ] = None,
    round_period_s: Annotated[
        float | None, typer.Option(min=1, max=86400, help="Time between deadlines. Default: fit the fleet.")
    ] = None,
    rounds: Annotated[
        int | None, typer.Option(min=1, max=1_000_000, help="Per schedule, at most. Default: fit the fleet.")
    ] = None,
    cohort_size: Annotated[
        int | None, typer.Option(min=1, max=10**9, help="Sensors invited per round. Default: fit the fleet.")
    ] = None,
    model: Annotated[
        Path | None, typer.Option(help="A model file to start from. Default: train one on the trusted clips.")
    ] = None,
    mask_bits_per_weight: Annotated[
        int | None, typer.Option(help="1 (default), or 3 for a smaller network and less radio.")
    ] = None,
    width: Annotated[
        int | None, typer.Option(help="Channels per layer. Default: 32, or 16 with 3 bits.")
    ] = None,
    recipe: Annotated[
        RecipeOption | None,
        typer.Option(
            help="teacher (default), or the experimental self_training, which needs sensors of 0.6.0. "
            "A tenth of the sensors can poison it; see the README's known issues."
        ),
    ] = None,
    min_vote_clips: Annotated[
        int | None,
        typer.Option(min=1, max=10**6, help="A sensor with fewer labelled clips abstains. Default: 4."),
    ] = None,
    radio_bits_per_second: Annotated[float, typer.Option(min=1, max=1e12)] = 20000.0,
    radio_seconds_per_hour: Annotated[float, typer.Option(min=0.1, max=3600, help="Per sensor.")] = 30.0,
    radio_channel_count: Annotated[int, typer.Option(min=1, max=10**6, help="Per gateway.")] = 1,
    gateway_duty_cycle: GatewayDutyCycle = DEFAULT_DUTY_CYCLE,
    broadcast_address: BroadcastAddress = None,
    has_common_channel: CommonChannel = True,
    has_broadcast_rounds: BroadcastRounds = True,
    time_zone: Annotated[
        str | None,
        typer.Option(envvar="MASKVOTE_TIME_ZONE", help="Such as Europe/Oslo. Default: this machine's."),
    ] = None,
    seed: Annotated[int, typer.Option(min=0, help="Of the frozen network. No key depends on it.")] = 1,
) -> None:
    """Create a cluster: keys, certificates, the genesis entry, and a bundle for each node and sensor."""
    from maskvote.cloud.state.operators import RadioBudget
    from maskvote.model.clip_copies import encode_fingerprints
    from maskvote.model.held_out import select_held_out_clips
    from maskvote.model.model_file import load_model
    from maskvote.model.views import FEATURE_VERSION
    from maskvote.provisioning.adopted_clips import assign_adopted_roles, tag_unidentified_clips
    from maskvote.provisioning.deployment import build_cluster_plan, provision_deployment
    from maskvote.provisioning.fleet_files import read_fleet_file
    from maskvote.provisioning.planning import create_restarted_state, find_initial_release, plan_parameters
    from maskvote.recordings.manifests import load_trusted_clips
    from maskvote.release.advice import describe_missing_clips
    from maskvote.release.gate import count_missing_clips

    if math.isnan((round_period_s or 0) + radio_bits_per_second + radio_seconds_per_hour):
        raise InputError("--round-period-s and the --radio options must be numbers, not nan")
    radio = RadioSettings(
        radio_bits_per_second,
        radio_seconds_per_hour,
        radio_channel_count,
        gateway_duty_cycle=gateway_duty_cycle or DEFAULT_DUTY_CYCLE,
        broadcast_address=validate_radio_options(gateway_duty_cycle, broadcast_address) or "",
        has_common_channel=bool(has_common_channel),
        has_broadcast_rounds=bool(has_broadcast_rounds),
    )
    require_empty_directory(output_directory)
    time_zone = parse_time_zone(_get_local_time_zone() if time_zone is None else time_zone)
    start_model, feature_version = None if model is None else load_model(model), FEATURE_VERSION
    if start_model is not None:
        if (mask_bits_per_weight, width, recipe) != (None, None, None):
            raise InputError(
                f"--model {model} defines the network; omit --mask-bits-per-weight, --width and --recipe"
            )
        mask_bits_per_weight = start_model.settings.mask_bits_per_weight
        feature_version = start_model.settings.scaling.feature_version
    fleet_file = read_fleet_file(fleet)
    clips, notes = load_trusted_clips(trusted, seed, feature_version)
    if start_model is not None:
        clips, retired = assign_adopted_roles(start_model, clips, trusted)
        start_model = tag_unidentified_clips(start_model, clips, retired)
    parameters, description = plan_parameters(
        fleet_file,
        clips,
        radio,
        seed,
        rounds,
        round_period_s,
        cohort_size,
        start_model,
        mask_bits_per_weight=1 if mask_bits_per_weight is None else mask_bits_per_weight,
        width=width,
        recipe=None if recipe is None else recipe.value,
        min_vote_clip_count=min_vote_clips,
    )
    budget = RadioBudget(radio_bits_per_second, radio_seconds_per_hour)
    plan = build_cluster_plan(fleet_file, nodes, parameters, clips, budget)
    if start_model is not None:
        initial_state = create_restarted_state(parameters.settings, clips, start_model)
        plan = dataclasses.replace(
            plan,
            initial_state=initial_state,
            initial_release=find_initial_release(start_model),
            retired_fingerprints=encode_fingerprints(retired),
        )
    provision_deployment(dataclasses.replace(plan, time_zone=time_zone), output_directory)
    for note in (*fleet_file.notes, *notes):
        print(note)
    print(
        f"Created a cluster of {len(plan.sensor_names):,} sensors, {len(plan.districts):,} districts and "
        f"{len(plan.gateways):,} gateways, with {len(clips)} trusted clips, in {output_directory}:\n"
        "  authority/        the root key: back it up, and keep it off the nodes\n"
        "  model.maskvote    version 0, from which `maskvote export` generates the sensors' C code\n"
        "  nodes/NAME/       one bundle per cloud node and gateway\n"
        "  sensors/          one file per sensor (zipped if over 10,000), and enrollment.bin for all\n"
        "  operators/admin/  the first administrator's credential"
    )
    print(description)
    print("The rounds adapt to the fleet's labels; `maskvote configure` shows the current plan.")
    print(f"Time zone: {time_zone}")
    if advice := describe_missing_clips(count_missing_clips(clips)):
        print(
            f"The trusted clips are too few to resist attackers; {advice}, or better repeat `init` "
            "with them, which also improves version 0. Until then, if attackers could be most of the "
            "labelled voters, each release waits for `maskvote approve`, and version 0 raises the alarms."
        )
    if select_held_out_clips(parameters.settings, clips) is None:
        print(
            "No accuracy is reported until you add trusted clips: version 0 may have trained on all of these."
        )
    if nodes is None:
        print(f"Run it on this machine with: maskvote start {output_directory}")


def _get_local_time_zone() -> str:
    """Return DEFAULT_TIME_ZONE if this machine's has no IANA name."""
    import tzlocal

    try:
        return parse_time_zone(tzlocal.get_localzone_name() or DEFAULT_TIME_ZONE)
    except (KeyError, InputError):
        return DEFAULT_TIME_ZONE


def run_example_command(
    output_directory: Annotated[Path, typer.Argument(help="Absent or empty.")],
    sensors: Annotated[int, typer.Option(min=1, max=2000)] = 150,
    districts: Annotated[int, typer.Option(min=1, max=100)] = 5,
    seed: Annotated[int, typer.Option(min=0)] = 1,
) -> None:
    """Write a synthetic fleet file, trusted clips and sensor recordings, to rehearse `init` and `start`."""
    from maskvote.simulation.example_files import write_example

    if districts > sensors:
        raise InputError(f"--districts {districts} exceeds --sensors {sensors}")
    with create_directory(output_directory) as staged:
        write_example(staged, seed, sensors, districts)
    print(
        f"Wrote to {output_directory}:\n"
        f"  fleet.csv           {sensors} sensors in {districts} districts, with locations\n"
        "  trusted/labels.csv  the trusted clips\n"
        "  recordings/SENSOR/  each sensor's clips and labels\n"
        "  orders.csv          the true labels of the last nights, for `maskvote labels import`\n"
        "  tampered.csv        the sensors that were given the same mislabelled clips"
    )
