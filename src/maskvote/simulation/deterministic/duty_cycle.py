"""Floods the gateways with hellos, and checks P13 at each of their transmissions."""

from collections import Counter

from maskvote.protocol import coap
from maskvote.protocol.sensor_messages import HELLO_PATH
from maskvote.simulation.deterministic.checker import require
from maskvote.simulation.deterministic.cluster import UNLIMITED_AIRTIME_S, SimulatedCluster
from maskvote.training.plan_radio import RadioSettings

RADIO = RadioSettings(250_000.0, UNLIMITED_AIRTIME_S, gateway_duty_cycle=0.1)
HELLO_INTERVAL_S = 0.015  # The challenges would take 14% of the time.


def start_hello_flood(cluster: SimulatedCluster, duration_s: float) -> None:
    """A schedule is shorter than an hour, so each gateway is taken to have used its duty cycle until now."""
    scheduler, sent_bytes = cluster.scheduler, Counter[str]()

    def check_transmission(sender: str, size_bytes: int) -> None:
        sent_bytes[sender] += size_bytes
        airtime_s = 8 * sent_bytes[sender] / RADIO.bits_per_second
        require(
            not sender.startswith("gateway") or airtime_s <= RADIO.gateway_duty_cycle * scheduler.now_s,
            lambda: f"P13: {sender} transmitted for {airtime_s:.3f} s of {scheduler.now_s:.3f} s",
        )

    def send_hellos() -> None:
        sensor_id = bytes([cluster.random.randrange(len(cluster.deployment.sensor_districts))])
        hello = coap.Message(coap.POST, {coap.URI_PATH: HELLO_PATH}, sensor_id)
        data = coap.encode_message(hello, coap.encode_header(coap.NON_CONFIRMABLE, coap.POST, 0, b""))
        for gateway in cluster.gateways:
            cluster.radio.send_datagram("flood", data, gateway.name)
        if scheduler.now_s < duration_s:
            scheduler.call_later(HELLO_INTERVAL_S, send_hellos)

    cluster.radio.on_send = check_transmission
    scheduler.call_later(HELLO_INTERVAL_S, send_hellos)
