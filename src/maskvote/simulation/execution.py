"""Runs a plan on a local cluster, checks its history, and writes the results."""

import asyncio
import json
import os
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import tomli_w
import uvloop

from maskvote.atomic_files import write_file
from maskvote.cloud.api.client import ApiClient
from maskvote.cloud.api.dashboard.report import FETCH_TIMEOUT_S, RunResults, fetch_overview, write_report
from maskvote.cloud.api.views import Overview, Suspects
from maskvote.errors import StalledError
from maskvote.model.clip_copies import compute_shared_fingerprints, encode_fingerprints
from maskvote.model.evaluation import compute_balanced_accuracy
from maskvote.model.model_file import Model, predict_clips, save_model
from maskvote.protocol.keys import CLOUD_NODE_COUNT
from maskvote.simulation import summary as summaries
from maskvote.simulation.accuracy_monitor import AccuracyMonitor
from maskvote.simulation.cluster.faults import FaultInjector
from maskvote.simulation.cluster.fork_server import ForkServer
from maskvote.simulation.cluster.local_cluster import LocalCluster
from maskvote.simulation.cluster.shared_state import SharedState, create_shared_state
from maskvote.simulation.history.arithmetic import compute_arithmetic_fingerprint
from maskvote.simulation.history.checker import check_history
from maskvote.simulation.history.files import CONTROLLER_NAME, HistoryWriter, measure_file_sizes
from maskvote.simulation.history.records import HistoryClosed, RunFinished, RunStarted
from maskvote.simulation.output_directory import SCENARIO_HEADER, RunDirectory, open_run_directory
from maskvote.simulation.progress import ProgressDisplay
from maskvote.simulation.round_driver import RoundDriver
from maskvote.simulation.run_plan import RunPlan
from maskvote.simulation.scenario import MAX_SENSOR_COUNT, Scenario
from maskvote.simulation.schedules import RunSteps
from maskvote.simulation.scoring import format_scores, score_test_clips
from maskvote.simulation.sensor_driver import SensorDriver
from maskvote.simulation.sensors.pool import SensorPool, assign_districts


@dataclass(frozen=True)
class _Session:
    measurements: summaries.Measurements
    overview: Overview | None
    stall_reason: str | None


def run_plan_on_cluster(
    scenario: Scenario,
    get_plan: Callable[[], RunPlan],
    output_directory: Path | None,
    display: ProgressDisplay,
    *,
    is_load_test: bool,
    source: str,
    started_s: float,
    steps: RunSteps,
) -> tuple[Path, dict[str, Any]]:
    """Return the output directory and the summary. `get_plan` is called once the fork server exists."""
    sizes, shared_state = scenario.get_district_sizes(), create_shared_state()
    worker_count = len(assign_districts(scenario))
    process_count = CLOUD_NODE_COUNT + len(sizes) + worker_count + (not is_load_test)  # with the evaluator
    compute_arithmetic_fingerprint()  # The nodes inherit the result.
    with closing(ForkServer(process_count)) as fork_server:
        plan = get_plan()
        for note in plan.notes:
            display.print_message(note)
        with open_run_directory(output_directory, "load-test" if is_load_test else "simulate") as directory:
            _write_scenario(directory.scenario_file, plan.scenario)
            session = uvloop.run(_run_cluster(plan, directory, fork_server, shared_state, display, steps))
            display.print_message("Checking the recorded history")
            summary = summaries.build_summary(plan, check_history(directory.history), session.measurements)
            summary |= {
                "stall_reason": session.stall_reason,
                "skipped_seconds": round(shared_state.skipped_s[0], 3),
                "wall_seconds": round(time.monotonic() - started_s, 3),
            }
            _write_results(plan, directory, session, summary, source)
    return directory.summary_file.parent, summary


def _write_scenario(path: Path, scenario: Scenario) -> None:
    def remove_none(value: Any) -> Any:
        if isinstance(value, dict):
            return {key: remove_none(item) for key, item in value.items() if item is not None}
        return [remove_none(item) for item in value] if isinstance(value, list | tuple) else value

    text = SCENARIO_HEADER + tomli_w.dumps(remove_none(msgspec.to_builtins(scenario)))
    write_file(path, os.fsencode(text))  # A path keeps its bytes under any locale.


def _write_results(
    plan: RunPlan,
    directory: RunDirectory,
    session: _Session,
    summary: dict[str, Any],
    source: str,
) -> None:
    if not plan.is_load_test:
        save_model(directory.model_file, session.measurements.model)
    if session.measurements.scored_clips is not None:
        write_file(directory.scores_file, format_scores(plan, session.measurements.scored_clips))
    results = RunResults(
        title=Path(source).name,
        summary=summary,
        radio_budget_s=plan.scenario.radio.seconds_per_hour,
        suspects=session.measurements.suspects,
        attackers=frozenset(np.flatnonzero(plan.availability.adversary.is_attacker).tolist()),
        notes=plan.notes,
    )
    write_report(directory.report_file, session.overview, results)
    write_file(directory.summary_file, json.dumps(summary, indent=2) + "\n")  # last: the others then exist


def _fetch_all_suspects(operator_config_file: Path, overview: Overview | None) -> Suspects | None:
    """The overview lists only the first ones."""
    suspects = overview.suspects if overview else None
    if suspects is None or len(suspects.sensors) == suspects.sensor_count:
        return suspects
    try:
        client = ApiClient(operator_config_file, FETCH_TIMEOUT_S)
        return client.get_view("suspects", Suspects, {"limit": MAX_SENSOR_COUNT})
    except StalledError:
        return None


async def _run_cluster(
    plan: RunPlan,
    directory: RunDirectory,
    fork_server: ForkServer,
    shared_state: SharedState,
    display: ProgressDisplay,
    steps: RunSteps,
) -> _Session:
    scenario, attacker_count = plan.scenario, plan.availability.adversary.is_attacker.sum()
    display.print_message(
        f"Starting 3 cloud nodes, {len(plan.district_names):,} gateways and "
        f"{len(plan.sensor_names):,} sensors, of which {attacker_count:,} attack"
    )
    history = HistoryWriter(directory.history, CONTROLLER_NAME)
    radio = scenario.radio
    history.append_record(
        RunStarted(
            time.time(),
            len(plan.sensor_names),
            radio.bits_per_second,
            radio.seconds_per_hour,
            radio.gateway_duty_cycle,
            tuple(np.flatnonzero(plan.availability.is_slow).tolist()),
        )
    )
    cluster = LocalCluster(plan, directory, fork_server, shared_state)
    sensors = SensorPool(plan, cluster, directory, fork_server)
    faults = FaultInjector(
        scenario.faults, cluster, directory.cluster / "old-disks", history, display.print_message
    )
    sensor_driver = SensorDriver(plan, cluster, sensors, history)
    driver = RoundDriver(plan, cluster, sensor_driver, faults)
    try:
        await cluster.start()
        sensors.start()
        monitor = AccuracyMonitor(plan, cluster, fork_server, directory.logs, display.print_round)
        with display.show_bar(steps.schedule_count * plan.parameters.settings.round_count):
            stall_reason = await _run_rounds(cluster, driver, monitor, steps)
            monitor.finish()
        if stall_reason is None:
            history.append_record(RunFinished(time.time(), cluster.observed.version.number))
        faults.cancel_timers()
        await cluster.fetch_statuses(cluster.nodes)
        for node in cluster.clouds:
            if not node.is_reachable:  # The operator's client would wait for it, or get its stale view.
                cluster.kill_node(node, has_lost_disk=False)
        overview = await asyncio.to_thread(fetch_overview, cluster.provisioned.operator_config_file)
        suspects = await asyncio.to_thread(
            _fetch_all_suspects, cluster.provisioned.operator_config_file, overview
        )
        sensor_counters, idle_month_s = sensors.counters, None  # The month is no part of the other figures.
        if steps.has_month and stall_reason is None:
            idle_month_s = await sensor_driver.measure_idle_month_s()
    finally:
        faults.cancel_timers()
        sensors.stop()
        await cluster.stop()
        history.append_record(HistoryClosed(time.time(), measure_file_sizes(directory.history)))
        history.close()
    if stall_reason is not None and (refusal_count := sensor_counters["over_budget"]):
        stall_reason += (
            f"; sensors withheld {refusal_count:,} requests to stay within "
            f"radio.seconds_per_hour = {radio.seconds_per_hour:g}"
        )
    counters = {
        node: node.counters + cluster.ended_counters.get(node.name, Counter()) for node in cluster.nodes
    }
    roles = {"cloud": cluster.clouds, "gateway": cluster.gateways}
    settings, test = plan.parameters.settings, plan.fleet.test
    fingerprints = encode_fingerprints(compute_shared_fingerprints(plan.fleet.trusted))
    model = Model(settings, cluster.provisioned.genesis_version.publication, 0, b"", fingerprints)
    if plan.has_test_clips:
        monitor.accuracies[0] = compute_balanced_accuracy(predict_clips(model, test.features)[1], test.labels)
    *earlier_models, model = (
        Model(settings, release.publication, release.number, release.novelty, fingerprints)
        if release
        else model
        for release in [
            *(schedule.release for schedule in sensor_driver.schedules[:-1]),
            cluster.observed.release,
        ]
    )
    measurements = summaries.Measurements(
        cluster.observed,
        driver.timings,
        sensor_driver.periods,
        sensor_driver.get_training_duration_s() if stall_reason is None else None,
        {role: cpu_ms / 1000 for role, cpu_ms in driver.serving_cpu_ms.items()},
        {role: [result for node in nodes for result in node.exits] for role, nodes in roles.items()}
        | {"sensor": sensors.exits},
        {role: sum((counters[node] for node in nodes), Counter()) for role, nodes in roles.items()}
        | {"sensor": sensor_counters},
        [summaries.count_backhaul_bytes(counters[node]) for node in cluster.gateways],
        monitor.accuracies,
        model,
        score_test_clips(plan, model),
        suspects,
        sensor_driver.schedules,
        [score_test_clips(plan, earlier_model) for earlier_model in earlier_models],
        idle_month_s,
    )
    return _Session(measurements, overview, stall_reason)


async def _run_rounds(
    cluster: LocalCluster, driver: RoundDriver, monitor: AccuracyMonitor, steps: RunSteps
) -> str | None:
    """Return why the run stalled, or None."""
    try:
        await driver.wait_for_start()
        await driver.import_labels()
        for schedule_index in range(steps.schedule_count):
            if schedule_index:
                await driver.start_next_schedule()
            await driver.run_rounds(monitor.submit_new_versions)
            await driver.heal_cluster()
            await driver.wait_for_release()
            await driver.roll_out_release(can_advance_time=True)
        if steps.has_rollback:
            await driver.start_rollback()
            await driver.roll_out_release(can_advance_time=True)
    except StalledError as error:
        if not cluster.has_crashed:
            await driver.roll_out_release(can_advance_time=False)
        return str(error)
    return None
