"""The settings that an operator can change, as the API reports them."""

from msgspec.structs import asdict

from maskvote.cloud.api import views
from maskvote.cloud.commands.training import create_next_planner, fit_next_parameters
from maskvote.cloud.field.tables import get_alarm_policy
from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.release_policy import get_release_policy
from maskvote.model.clips import list_training_rows
from maskvote.model.specification import compute_specification_hash
from maskvote.protocol.cohorts import get_schedule
from maskvote.training.plan import describe_plan


def describe_configuration(state: ClusterState) -> views.Configuration:
    parameters, fleet, trusted = state.next_parameters, state.next_fleet, state.trusted
    planner = create_next_planner(state, parameters)
    is_fit_pending = fleet.strata != state.fleet.strata or not state.version.is_training
    fitted = fit_next_parameters(state, parameters) if is_fit_pending else parameters
    schedule = get_schedule(fitted, fleet)
    signal = planner.plan_signal(schedule)
    return views.Configuration(
        round_period_s=schedule.round_period_s,
        rounds=schedule.round_count,
        review_rounds=fitted.settings.review_round_count,
        cohort_size=schedule.cohort_size,
        has_pending_change=parameters != state.parameters or fleet.epoch != state.fleet.epoch,
        plan=describe_plan(planner, schedule),
        gateway_duty_cycle=planner.radio.gateway_duty_cycle,
        broadcast_address=planner.radio.broadcast_address or None,
        poll_interval_s=planner.rollout.compute_poll_interval_s(schedule.round_period_s),
        check_interval_s=signal and signal.check_interval_s,
        requires_approval=state.control.requires_approval,
        release_interval_rounds=state.control.get_release_interval(schedule.round_period_s),
        false_alarms_per_1000=get_alarm_policy(state).false_alarms_per_1000,
        time_zone=get_alarm_policy(state).time_zone,
        specification_hash=compute_specification_hash(parameters.settings).hex(),
        feature_version=state.parameters.settings.scaling.feature_version,
        trusted_clips=len(trusted),
        secret_clips=len(trusted) - len(list_training_rows(trusted)),
        **asdict(get_release_policy(state)),
    )
