"""`maskvote status`."""

import time
from typing import TYPE_CHECKING, Annotated

import typer

from maskvote.cli.operator_options import Session
from maskvote.cli.output import format_cell, print_json
from maskvote.errors import EXIT_STATUSES, StalledError
from maskvote.release.advice import describe_missing_clips

if TYPE_CHECKING:
    from maskvote.cloud.api.client import ApiClient
    from maskvote.cloud.api.views import Status

POLL_INTERVAL_S = 0.2
BALANCER_ATTEMPT_COUNT = 8


def run_status_command(
    session: Session,
    wait: Annotated[
        bool, typer.Option("--wait", help="First wait, up to --timeout-s, until every node has caught up.")
    ] = False,
) -> None:
    """Show the open round and what it waits for. The exit status is 3 if the cluster is stalled."""
    if wait:
        wait_for_nodes(session.client)
    status = _wait_for_status(session.client)
    if session.is_json:
        print_json(status)
    else:
        print(format_status(status))
    if status.health == "stalled":
        raise typer.Exit(EXIT_STATUSES[StalledError])


def _wait_for_status(client: "ApiClient") -> "Status":
    deadline_s = time.monotonic() + client.timeout_s
    while True:
        try:
            return client.get_status()
        except StalledError:
            if time.monotonic() >= deadline_s:
                raise
        time.sleep(POLL_INTERVAL_S)


def wait_for_nodes(client: "ApiClient") -> None:
    deadline_s = time.monotonic() + client.timeout_s
    while reason := _find_unready_nodes(client):
        if time.monotonic() >= deadline_s:
            raise StalledError(f"after {client.timeout_s:g} s: {reason}")
        time.sleep(POLL_INTERVAL_S)


def _collect_own_statuses(client: "ApiClient", status: "Status") -> dict[str, "Status"]:
    """Return them by the node that has answered, which behind a load balancer can be any."""
    statuses: dict[str, Status] = {}
    connected = {row.node for row in status.clouds if row.state != "down"}
    addresses = [row.client_address for row in status.clouds if row.node in connected]
    for attempt in range(BALANCER_ATTEMPT_COUNT):
        if connected <= statuses.keys():
            break
        if attempt == 1:
            addresses += [address for address in client.addresses[:1] if address not in addresses]
        answers = [(address, client.get_node_status(address)) for address in addresses]
        statuses |= {answer.node: answer for _, answer in answers if answer is not None}
        addresses = [address for address, answer in answers if answer is not None]
    return statuses


def _find_unready_nodes(client: "ApiClient") -> str | None:
    try:
        status = client.get_status()
    except StalledError as error:
        return str(error)
    own_statuses = _collect_own_statuses(client, status)
    if not status.is_from_leader:  # A load balancer may never pass that request to the leader.
        status = next((other for other in own_statuses.values() if other.is_from_leader), status)
    if not status.is_from_leader:
        return status.reason
    unready = [row.node for row in status.gateways if row.state in ("down", "catching_up")]
    down = {row.node for row in status.clouds if row.state == "down"}
    reports_reason = ""  # It names the gateways that a node awaits.
    # The leader knows that a cloud node is connected, but only that node knows that it has caught up.
    for row in status.clouds:
        own_status = own_statuses.get(row.node)
        is_current = own_status and own_status.is_caught_up and own_status.commit_index >= status.commit_index
        is_behind = row.state in ("down", "catching_up")
        if is_behind or own_status is None or not (is_current and own_status.are_reports_current):
            unready.append(row.node)
            if own_status is None and not is_behind:
                unready[-1] += f" (it does not answer at {row.client_address})"
            elif own_status and is_current and not own_status.are_reports_current:
                reports_reason = reports_reason or f"; {row.node}: {own_status.reason}"
        elif row.state != "leader":  # Without a link between the followers, the leader cannot be restarted.
            unready += [
                f"the link from {row.node} to {peer.node}"
                for peer in own_status.clouds
                if peer.state == "down" and peer.node not in down
            ]
    return f"not ready: {', '.join(unready)}{reports_reason}" if unready else None


def format_status(status: "Status") -> str:
    lines = {"Health": status.health, "Reason": format_cell(status.reason)}
    if status.advice:
        lines["Action"] = status.advice
    if (progress := status.progress) is not None:
        schedule = f"step {progress.schedule_step} of {progress.schedule_length}"
        if progress.phase in ("finished", "release"):  # After a rollback, the step is that of its target.
            schedule = "training finished"
        if progress.teacher_version is not None:
            schedule += f"; review rounds with teacher {progress.teacher_version}"
        elif progress.review_rounds and progress.schedule_step < progress.schedule_length:
            schedule += f"; review rounds from step {progress.schedule_length - progress.review_rounds}"
        lines["Version"] = f"{progress.version}, {schedule}"
        release = "none yet" if progress.released_version is None else f"version {progress.released_version}"
        lines["Release"] = "; ".join(filter(None, (release, progress.release_note)))
        if progress.retraining_note:
            lines["Retrain"] = progress.retraining_note
        if advice := describe_missing_clips((progress.missing_no_leak_clips, progress.missing_leak_clips)):
            lines["Trusted"] = f"too few clips; {advice}"
        if progress.phase not in ("finished", "release", "paused"):
            remaining_s = progress.remaining_s
            deadline = f"in {remaining_s:.0f} s" if remaining_s >= 0 else f"{-remaining_s:.0f} s ago"
            timing = "delayed" if status.delayed_round else f"deadline {deadline}"
            lines["Round"] = f"{progress.round}, attempt {progress.attempt}, {timing}"
        pending = "; a change takes effect with the next version" if progress.has_pending_fleet_change else ""
        lines["Sensors"] = (
            f"{progress.active_sensors:,} active, {progress.revoked_sensors:,} revoked{pending}"
        )
    lines["Cloud"] = ", ".join(f"{row.node} {row.state.replace('_', ' ')}" for row in status.clouds)
    states = [row.state for row in status.gateways if row.state != "revoked"]
    lines["Gateways"] = f"{states.count('up')} of {len(states)} up; {status.required_gateways} are required"
    if (radio := status.radio) is not None and any(radio.duty_cycles.values()):
        index = max(radio.duty_cycles, key=radio.duty_cycles.__getitem__)
        busiest = f"gateway-{index} transmitted most:"
        if radio.partial_gateway_count:  # One whose count is partial may have transmitted more.
            busiest = "the busiest gateway transmitted at least"
        lines["Airtime"] = (
            f"{busiest} {radio.duty_cycles[index]:.2%} of the last hour; "
            f"the duty cycle is {100 * radio.gateway_duty_cycle:g}%"
        )
        if count := radio.partial_gateway_count:
            lines["Airtime"] += f"; partial, since the meters of {count:,} of the gateways lack part of it"
    lines["Seen by"] = status.node + ("" if status.is_caught_up else ", which has not caught up")
    return "\n".join(f"{label:<10}{text}" for label, text in lines.items())
