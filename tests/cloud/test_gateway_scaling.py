"""The work of the cloud nodes grows linearly with the gateways, and comes in bounded steps."""

import itertools
import sys
from collections import Counter
from contextlib import contextmanager
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec

from maskvote.cloud.gateways import fan_out, publisher
from maskvote.cloud.reports.contacts import SENSORS_PER_KEY
from maskvote.cloud.state import commands
from maskvote.protocol.backhaul_messages import RoundPreparation, RoundUpdate
from maskvote.protocol.report_backhaul import CONTACT_ROW, BucketRows
from maskvote.simulation.deterministic.backhaul import SimulatedTransport
from maskvote.simulation.deterministic.deployment import CLOUD_CONFIG
from maskvote.simulation.deterministic.scheduler import Scheduler
from tests.cloud.cluster_harness import Cluster
from tests.simulation.deterministic.scenarios import commit_rounds

SMALL_COUNT, LARGE_COUNT = 36, 144
# A linear cost grows 4 times, and a quadratic one 16 times. Costs below the minimum are constants.
MAX_GROWTH_FACTOR, MIN_COST = 8, 20 * LARGE_COUNT
# Races decide which of the 6 ordered pairs of cloud nodes pull the contacts after each of the 3 times that
# the gateways connect. So the number of those replies has a constant limit, and the largest one is compared.
MAX_BUCKET_REPLY_COUNT = 6 * 3


@contextmanager
def count_costs(costs, monkeypatch):
    """Add the executed lines of each function of a cloud node, and the bytes of each message type."""

    def count_line(frame, _event, _argument):
        costs[frame.f_code.co_qualname] += 1
        return count_line

    def select_frame(frame, _event, _argument):
        module = frame.f_globals.get("__name__", "")
        is_counted = module.startswith(("maskvote.cloud", "maskvote.consensus", "maskvote.protocol.registry"))
        return count_line if is_counted else None

    def send_counted(transport, peers, message):
        name, size_bytes = type(message).__name__, len(peers) * len(msgspec.msgpack.encode(message))
        if isinstance(message, BucketRows):
            costs[name] = max(costs[name], size_bytes)
            costs["BucketRows count"] += 1
        else:
            costs[name] += size_bytes
        send(transport, peers, message)

    send, previous_trace = SimulatedTransport.send, sys.gettrace()
    with monkeypatch.context() as patches:
        patches.setattr(SimulatedTransport, "send", send_counted)
        sys.settrace(select_frame)
        try:
            yield
        finally:
            sys.settrace(previous_trace)


def measure_costs(gateway_count, monkeypatch):
    costs = Counter()
    with count_costs(costs, monkeypatch):
        cluster = Cluster(gateway_count, gateway_count, round_period_s=6.0, round_count=1, is_relayed=True)
        cluster.find_leader().kill()
        for gateway in cluster.gateways:
            gateway.kill()
        for gateway in cluster.gateways:
            gateway.boot()
            cluster.scheduler.run_for(1 / gateway_count)
        commit_rounds(cluster, 1)
        backup = cluster.take_backup()
        cluster.run_command(commands.RevokeSensors(["sensor-1"]))
        cluster.scheduler.run_for(1)
        cluster.restore_after_disk_loss(backup)
        cluster.run_command(commands.RevokeGateways(tuple(range(gateway_count // 4))))
        cluster.scheduler.run_for(2)
    return costs


def test_no_function_and_no_message_type_costs_the_square_of_the_gateway_count(monkeypatch):
    small, large = (measure_costs(count, monkeypatch) for count in (SMALL_COUNT, LARGE_COUNT))
    assert large["Publisher._send_update"] > 3 * small["Publisher._send_update"] > 0
    assert large["BucketRows count"] <= MAX_BUCKET_REPLY_COUNT
    # Without a race, the small cluster sends no reply. One would have at least one row of contacts.
    small["BucketRows"] = small["BucketRows"] or SENSORS_PER_KEY * CONTACT_ROW.itemsize
    growth = {name: (small[name], cost) for name, cost in large.items() if cost > MIN_COST}
    assert not {name: pair for name, pair in growth.items() if pair[1] > MAX_GROWTH_FACTOR * pair[0]}


def test_version_goes_out_in_bounded_steps_and_precedes_the_preparations(monkeypatch):
    monkeypatch.setattr(publisher, "UPDATES_PER_STEP", 4)
    monkeypatch.setattr(fan_out, "MAX_STRAGGLER_COUNT", 0)
    monkeypatch.setattr(fan_out, "BATCH_SIZE", 1)
    cluster = Cluster(12, 12, round_period_s=6.0, is_relayed=False)
    leader, step_sizes, delays_s, kinds = cluster.leader, [], itertools.count(0.1, 0.1), []
    select_step, send = leader._publisher._select_step, leader.host.transport.send

    def record_step(gateways):
        selected, others = select_step(gateways)
        step_sizes.append(len(selected))
        return selected, others

    def send_recorded(peers, message):
        kinds.append(type(message))
        send(peers, message)

    def send_slowly(peers, message):
        if isinstance(message, RoundUpdate) and message.base_number is not None:
            leader.host.clock.call_later(next(delays_s), partial(send_recorded, peers, message))
        else:
            (send_recorded if isinstance(message, RoundPreparation) else send)(peers, message)

    monkeypatch.setattr(leader._publisher, "_select_step", record_step)
    monkeypatch.setattr(leader.host.transport, "send", send_slowly)
    commit_rounds(cluster, 1)
    cluster.scheduler.run_for(2)
    assert max(step_sizes) == 4
    assert kinds[-24:] == [RoundUpdate] * 12 + [RoundPreparation] * 12


def test_relay_repeats_no_request_until_its_backlog_stops_shrinking(monkeypatch):
    monkeypatch.setattr(fan_out, "compress_requests", lambda message: message)
    scheduler, host = Scheduler(0), Mock(counters=Counter())
    host.clock = SimpleNamespace(get_time_s=lambda: scheduler.now_s, call_later=scheduler.call_later)
    host.call_after_sync = partial(scheduler.call_later, 0)
    relay = fan_out.FanOut(host, CLOUD_CONFIG, 0, lambda _: True, lambda _: 0.01)
    names = [f"gateway-{10 * index}" for index in range(400)]  # One follower relays to all of them.
    relay.broadcast_request(names, Mock(spec=RoundUpdate))
    for name in names[:200]:
        scheduler.run_for(CLOUD_CONFIG.hedge_delay_s / 100)
        relay.confirm_update(name)
    assert host.counters["relay_fallbacks"] == 0
    scheduler.run_for(2 * CLOUD_CONFIG.hedge_delay_s)
    assert host.counters["relay_fallbacks"] == 200
