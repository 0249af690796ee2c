"""The sensors' side: reports and votes by CoAP and OSCORE."""

import os
import random
import socket
import time
from contextlib import suppress
from dataclasses import dataclass

import msgspec
import numpy as np

from maskvote.cloud.reports.records import MAX_BATCH_COUNT
from maskvote.cloud.state.cohort_parts import PLAN_PART, StoredPlan
from maskvote.consensus.backup import read_genesis_backup
from maskvote.protocol import coap, keys, oscore, reports, updates
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.versions import compute_version_hash
from maskvote.sensor.config import load_enrollment
from maskvote.training.cohort import STRATUM_COUNT, Cohort, CohortProgress, compute_invitations

GROUP_SIZE, REPLY_TIMEOUT_S, DATAGRAM_SIZE_BYTES, PARTIAL_IV = 50, 0.5, 1024, b"\1"
ROUND_PERIOD_S, PRIMARY, STANDBY = 10, 0, 1
# 30 s an hour at 20 kbit/s. A datagram costs 48 bytes more than its payload, which has about 25 of headers.
BUDGET_BYTES_PER_SECOND, EXCHANGE_OVERHEAD_BYTES = 30 * 2500 / 3600, 2 * 48 + 25


@dataclass
class _Exchange:
    sensor: int
    gateway: int
    context: oscore.SecurityContext | None = None


class Radio:
    def __init__(self, cluster):
        self._cluster, self._fleet, self._socket = (
            cluster,
            cluster.fleet,
            socket.socket(type=socket.SOCK_DGRAM),
        )
        self._socket.bind((cluster.host, 0))
        self._socket.settimeout(REPLY_TIMEOUT_S)

    def exchange_requests(self, requests, role=PRIMARY):
        """Open a session for each sensor of `requests`, send its request, and return the replies."""
        exchanges, replies = {}, {}
        for message_id, sensor in enumerate(requests, random.randrange(2**16 - len(requests))):
            gateway = (int(self._fleet.districts[sensor]) + role) % self._fleet.gateway_count
            exchanges[message_id] = _Exchange(sensor, gateway)
            hello = coap.Message(
                coap.POST, {coap.URI_PATH: messages.HELLO_PATH}, oscore.encode_integer(sensor)
            )
            self._send_message(gateway, message_id, hello)
        with suppress(TimeoutError):
            while exchanges:
                datagram = coap.decode_datagram(self._socket.recv(2048))
                if (exchange := exchanges.get(datagram.message_id)) is None:
                    continue
                if exchange.context is None and datagram.message.code == coap.CONTENT:
                    self._send_request(exchange, datagram, requests[exchange.sensor])
                    continue
                del exchanges[datagram.message_id]
                if exchange.context and (
                    text := exchange.context.decrypt(PARTIAL_IV, datagram.message.payload)
                ):
                    replies[exchange.sensor] = coap.decode_message(text[0], text, 1)
        return replies

    def send_reports(self, sensor_reports, role=PRIMARY):
        """Return the sensors that got a receipt."""
        requests, confirmed = {}, []
        for sensor, report in sensor_reports.items():
            data = reports.encode_report(report, self._fleet.get_report_key(sensor), report.release)
            sections = {messages.RequestSection.REPORT: data}
            fetch = messages.FetchRequest(report.release, held_release=report.release, sections=sections)
            requests[sensor] = coap.Message(coap.POST, {}, messages.encode_fetch_request(fetch))
        for sensor, reply in self.exchange_requests(requests, role).items():
            data = reply.payload[messages.FETCH_HEADER.size * (reply.code == coap.CONTENT) :]
            with suppress(ValueError):
                if messages.Section.RECEIPT in messages.decode_sections(data, messages.Section):
                    confirmed.append(sensor)
        return confirmed

    def _send_request(self, exchange, datagram, request):
        challenge, sensor = messages.decode_challenge(datagram.message.payload), exchange.sensor
        id_context = messages.build_id_context(challenge.nonce, os.urandom(8), DATAGRAM_SIZE_BYTES)
        secret = keys.derive_sensor_secret(self._fleet.secret, sensor, 0)
        pair_key = keys.derive_pair_key(secret, exchange.gateway, challenge.generation)
        exchange.context = messages.derive_context(pair_key, id_context, sensor, True)
        option = oscore.encode_option(
            oscore.RequestOption(PARTIAL_IV, oscore.encode_integer(sensor), id_context)
        )
        ciphertext = exchange.context.encrypt(PARTIAL_IV, coap.encode_message(request))
        self._send_message(
            exchange.gateway, datagram.message_id, coap.Message(coap.POST, {coap.OSCORE: option}, ciphertext)
        )

    def _send_message(self, gateway, message_id, message):
        address = self._cluster.host, self._cluster.client_ports[f"gateway-{gateway}"]
        self._socket.sendto(coap.encode_datagram(coap.NON_CONFIRMABLE, message_id, b"", message), address)


def iterate_paced_groups(sensors, sensors_per_second):
    group_size, start_s = max(1, min(GROUP_SIZE, round(sensors_per_second))), time.monotonic()
    for start in range(0, len(sensors), group_size):
        time.sleep(max(0, start_s + start / sensors_per_second - time.monotonic()))
        yield sensors[start : start + group_size]


def run_reporters(cluster, sensors, sensors_per_second, night_count, release, receipt_times_s):
    """Each sensor reports at its primary gateway, or else at the standby, and a loud one at both.

    `receipt_times_s` gets the time before the request of each sensor's first receipt.
    """
    radio, fleet = Radio(cluster), cluster.fleet
    while sensors:
        for group in iterate_paced_groups(sensors, sensors_per_second):
            for role in (PRIMARY, STANDBY):
                sent, start_s = {}, time.monotonic()
                for sensor in group:
                    profile = fleet.get_profile(sensor)
                    if profile.loud_age >= 0 or not receipt_times_s[sensor]:
                        lacks_night = role == STANDBY and not fleet.has_standby_report(
                            profile.template, night_count
                        )
                        sent[sensor] = fleet.build_report(
                            profile, 0, night_count + lacks_night, release
                        ).report
                for sensor in radio.send_reports(sent, role):
                    receipt_times_s[sensor] = receipt_times_s[sensor] or start_s
        sensors = [sensor for sensor in sensors if not receipt_times_s[sensor]]


def run_tampered_sensors(cluster, sensors, batch_count, next_numbers):
    """Each one spends its whole radio budget. `next_numbers` follow its last batch with a receipt."""
    radio, fleet = Radio(cluster), cluster.fleet
    size_bytes = len(reports.encode_report(fleet.build_tampered_report(MAX_BATCH_COUNT, batch_count), b"", 0))
    rate = len(sensors) * BUDGET_BYTES_PER_SECOND / (size_bytes + EXCHANGE_OVERHEAD_BYTES)
    while True:
        for group in iterate_paced_groups(sensors, rate):
            sent = {
                sensor: fleet.build_tampered_report(int(next_numbers[sensor]), batch_count)
                for sensor in group
            }
            next_numbers[radio.send_reports(sent)] += batch_count


def run_voters(cluster):
    """The invited sensors send random votes, so that rounds commit."""
    radio, fleet = Radio(cluster), cluster.fleet
    enrollment = load_enrollment(cluster.root / "sensors/enrollment.bin")
    genesis = read_genesis_backup(enrollment.anchor, (cluster.root / "authority/genesis.bin").read_bytes())
    plan = msgspec.msgpack.decode(
        genesis.parts[genesis.snapshot.head.part_hashes[PLAN_PART]], type=StoredPlan
    ).plan
    settings, version, voted, opened_s = (
        enrollment.parameters.settings,
        enrollment.genesis,
        set(),
        time.monotonic(),
    )
    while True:
        fetch = messages.encode_fetch_request(
            messages.FetchRequest(version.number, needs_version=True, is_query=True)
        )
        for reply in radio.exchange_requests(
            {fleet.sensor_count - 1: coap.Message(coap.POST, {}, fetch)}
        ).values():
            sections = (
                messages.decode_fetch_reply(reply.payload).sections if reply.code == coap.CONTENT else {}
            )
            if data := sections.get(messages.Section.VERSION):
                bases = enrollment.genesis.publication.levels, version.publication.levels
                version = updates.decode_version(data, settings, bases, enrollment.key_set).version
                voted, opened_s = set(), time.monotonic()
        cohort = Cohort(plan, CohortProgress(version.publication.step))
        invitations = compute_invitations(
            cohort, np.arange(fleet.sensor_count), STRATUM_COUNT * fleet.districts
        )
        is_invited = invitations.mark_invited(int(time.monotonic() - opened_s) // ROUND_PERIOD_S)
        for group in iterate_paced_groups(sorted(set(np.flatnonzero(is_invited).tolist()) - voted), 1000):
            requests = {}
            for sensor in group:
                bits = np.random.default_rng([sensor, version.number]).random(settings.vote_bit_count) < 0.5
                digest = compute_version_hash(version)[:2]
                vote = messages.Vote(version.number + 1, digest, version.epoch, np.packbits(bits).tobytes())
                requests[sensor] = coap.Message(coap.PUT, {}, messages.encode_vote_request(vote))
            replies = radio.exchange_requests(requests).items()
            voted |= {sensor for sensor, reply in replies if reply.code in (coap.CREATED, coap.CHANGED)}
        time.sleep(3)
