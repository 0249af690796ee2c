"""`maskvote configure`."""

from enum import StrEnum
from typing import TYPE_CHECKING, Annotated

import typer

from maskvote.cli.operator_options import FleetSession
from maskvote.cli.output import print_json
from maskvote.cli.radio_options import (
    BroadcastAddress,
    BroadcastRounds,
    CommonChannel,
    GatewayDutyCycle,
    validate_radio_options,
)
from maskvote.errors import InputError
from maskvote.training.plan_radio import MAX_POLL_INTERVAL_S

if TYPE_CHECKING:
    from maskvote.cloud.api.views import Configuration


class StageMode(StrEnum):
    AUTO = "auto"
    ALWAYS = "always"
    NEVER = "never"


def run_configure_command(
    session: FleetSession,
    round_period_s: Annotated[float | None, typer.Option(help="Seconds per round, 1 to 86400.")] = None,
    rounds: Annotated[int | None, typer.Option(min=1, max=1_000_000, help="The schedule's length.")] = None,
    cohort_size: Annotated[
        int | None, typer.Option(min=1, max=10**9, help="Sensors invited per round.")
    ] = None,
    is_fitted: Annotated[
        bool, typer.Option("--fit", help="Choose the omitted ones of these three for the current fleet.")
    ] = False,
    requires_approval: Annotated[
        bool | None,
        typer.Option("--require-approval/--no-require-approval", help="Hold each release for `approve`."),
    ] = None,
    release_interval_rounds: Annotated[
        int | None, typer.Option(min=1, max=1_000_000, help="Rounds between the releases of a long schedule.")
    ] = None,
    stages: Annotated[
        StageMode | None,
        typer.Option(help="Whether a release goes to a sample first. auto: from 40 sensors on."),
    ] = None,
    retrain_interval_days: Annotated[
        float | None, typer.Option(help="Retrain this long after the last `retrain`. 0: never.")
    ] = None,
    retrain_labelled_sensors: Annotated[
        int | None,
        typer.Option(min=0, max=2_000_000, help="Retrain once this many sensors have new labels. 0: never."),
    ] = None,
    retrains_on_drift: Annotated[
        bool | None,
        typer.Option("--retrain-on-drift/--no-retrain-on-drift", help="Retrain if the whole fleet drifts."),
    ] = None,
    false_alarms_per_1000: Annotated[
        float | None, typer.Option(help="False leak alarms per 1,000 sensors and night, 0.001 to 100.")
    ] = None,
    time_zone: Annotated[
        str | None, typer.Option(help="Of the nights and labels, such as Europe/Oslo.")
    ] = None,
    gateway_duty_cycle: GatewayDutyCycle = None,
    broadcast_address: BroadcastAddress = None,
    has_common_channel: CommonChannel = None,
    has_broadcast_rounds: BroadcastRounds = None,
    poll_interval_s: Annotated[
        float | None, typer.Option(help="Seconds between an idle sensor's polls. 0: fit the fleet.")
    ] = None,
    check_interval_s: Annotated[
        int | None,
        typer.Option(
            min=0,
            max=int(MAX_POLL_INTERVAL_S),
            help="Seconds between checks for the wake-up signal. 0: no signal.",
        ),
    ] = None,
) -> None:
    """Change the schedule, cohort, radio, releases, retraining or alarms. Without options, show them."""
    from maskvote.cloud.api.views import Configuration
    from maskvote.cloud.state.commands import MAX_RETRAIN_INTERVAL_DAYS, Configure

    if round_period_s is not None and not 1 <= round_period_s <= 86400:  # Typer's range check passes NaN.
        raise InputError(f"--round-period-s {round_period_s}: expected 1 to 86400")
    if false_alarms_per_1000 is not None and not 0.001 <= false_alarms_per_1000 <= 100:
        raise InputError(f"--false-alarms-per-1000 {false_alarms_per_1000}: expected 0.001 to 100")
    if poll_interval_s and not 1 <= poll_interval_s <= MAX_POLL_INTERVAL_S:
        raise InputError(f"--poll-interval-s {poll_interval_s}: expected 1 to {MAX_POLL_INTERVAL_S:g}, or 0")
    if retrain_interval_days is not None and not 0 <= retrain_interval_days <= MAX_RETRAIN_INTERVAL_DAYS:
        raise InputError(
            f"--retrain-interval-days {retrain_interval_days}: expected 0 to {MAX_RETRAIN_INTERVAL_DAYS}"
        )
    command = Configure(
        round_period_s,
        rounds,
        cohort_size,
        is_fitted,
        requires_approval,
        release_interval_rounds,
        false_alarms_per_1000,
        time_zone,
        gateway_duty_cycle,
        validate_radio_options(gateway_duty_cycle, broadcast_address),
        poll_interval_s,
        None if stages is None else stages.value,
        retrain_interval_days,
        retrain_labelled_sensors,
        retrains_on_drift,
        has_common_channel=has_common_channel,
        has_broadcast_rounds=has_broadcast_rounds,
        check_interval_s=check_interval_s,
    )
    if command != Configure():
        note = "Each sensor adopts the poll interval at its next wake. " * (poll_interval_s is not None)
        note += "Each sensor adopts the check interval at its next wake. " * (check_interval_s is not None)
        if command.broadcast_address:
            note += "Enrolled sensors need the broadcast address too; `maskvote sensors bundle` writes it. "
        session.commit_command(command, f"{note}`maskvote configure` without options shows the new plan.")
    elif session.is_json:
        print_json(session.client.get_view("configuration", Configuration))
    else:
        print(format_configuration(session.client.get_view("configuration", Configuration)))


def format_configuration(configuration: "Configuration") -> str:
    approval = "after `maskvote approve`" if configuration.requires_approval else "automatically"
    days, sensor_count = configuration.retrain_interval_days, configuration.retrain_labelled_sensors
    triggers = [
        *[f"every {days:g} days"] * bool(days),
        *[f"once {sensor_count:,} sensors have new labels"] * bool(sensor_count),
        *["on drift"] * configuration.retrains_on_drift,
    ]
    lines = [
        configuration.plan,
        *["This plan takes effect with the next version."] * configuration.has_pending_change,
        f"Releases: at the end of a schedule and every "
        f"{configuration.release_interval_rounds:,} rounds, {approval}",
        f"Stages: {configuration.stages}",
        f"Retraining: {', or '.join(triggers) or 'only by `maskvote retrain`'}",
        f"False alarms: {configuration.false_alarms_per_1000:g} per 1,000 sensors and night",
        f"Time zone: {configuration.time_zone}",
        f"Trusted clips: {configuration.trusted_clips:,}, of which {configuration.secret_clips:,} are secret",
    ]
    return "\n".join(lines)
