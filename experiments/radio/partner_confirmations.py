"""Each poll carries a nonce, and the other gateway confirms that the sensor holds its latest release.

Run from the repository root: python -m experiments.radio.partner_confirmations (journal/sleep-limit.md)

The prototype reuses two section kinds that an idle poll lacks, and omits the backhaul's round trip.
"""

import hmac
from contextlib import ExitStack
from unittest import mock

from msgspec.structs import replace

from experiments.radio import frequent_cross_checks as checks
from maskvote.protocol import sensor_messages as messages
from maskvote.protocol.coap import LISTENING_BYTES
from maskvote.protocol.keys import derive_pair_key
from maskvote.protocol.sensor_messages import RequestSection, Section
from maskvote.sensor.fetching import Fetcher
from maskvote.sensor.link import Failure
from tests.sensor.radio_harness import get_secret
from tests.sensor.test_gateway_checks import withhold_releases

NONCE, CONFIRMATION = RequestSection.CLOCK_NONCE, Section.OMITTED
NONCE_SIZE_BYTES = MAC_SIZE_BYTES = 4
MIN_CHECK_INTERVAL_S = 600  # The liar confirms nothing either, which must not send the sensor back to it.


def compute_mac(pair_key, nonce, held_release):
    return hmac.digest(pair_key, nonce + held_release.to_bytes(4), "sha256")[:MAC_SIZE_BYTES]


def enable_gateways(network):
    """A download gets no confirmation, since the partner could not resume it."""
    for gateway in network.gateways.values():
        cache, partner = gateway.service._updates, network.gateways[1 - gateway.index].node.intake

        def build_reply(sensor_index, request, build=cache.build_fetch_reply, partner=partner):
            payload, update = build(sensor_index, request)
            reply, nonce = messages.decode_fetch_reply(payload), request.sections.get(NONCE)
            is_current = partner.release is None or partner.release.release.number <= request.held_release
            if nonce and is_current and not has_download(reply):
                mac = compute_mac(partner.get_pair_key(sensor_index), nonce, request.held_release)
                payload = messages.encode_fetch_reply(
                    replace(reply, sections=reply.sections | {CONFIRMATION: mac})
                )
            return payload, update

        cache.build_fetch_reply = build_reply


def has_download(reply):
    return not reply.sections.keys().isdisjoint((Section.VERSION, Section.RELEASE))


def enable_sensors(stack, repeats_after_download):
    build_request, fetch_reply, requests = Fetcher._build_request, Fetcher.fetch_reply, []

    def add_nonce(fetcher, *arguments):
        request, nonce = (
            build_request(fetcher, *arguments),
            fetcher.store.host.get_random_bytes(NONCE_SIZE_BYTES),
        )
        if fetcher.link.timing.has_had_reply:
            request = replace(request, sections=request.sections | {NONCE: nonce})
        requests[:] = [request]
        return request

    def check_confirmation(fetcher, is_abstaining):
        result = yield from fetch_reply(fetcher, is_abstaining)
        if not isinstance(result, Failure) and has_download(result[1]):
            if not repeats_after_download:
                return result
            result = yield from fetch_reply(fetcher, is_abstaining)
        if isinstance(result, Failure) or NONCE not in requests[0].sections:
            return result
        (index, reply), failover = result, fetcher.link.failover
        key = derive_pair_key(get_secret(fetcher.store.sensor_index), 1 - index, 0)
        expected = compute_mac(key, requests[0].sections[NONCE], requests[0].held_release)
        age_s = failover._clock.get_time_s() - failover._contacts[1 - index].checked_s
        if reply.sections.get(CONFIRMATION) != expected and age_s > MIN_CHECK_INTERVAL_S:
            failover.record_check(index, True)
            return (yield from fetch_reply(fetcher, is_abstaining))
        return result

    start_device = checks.start_idle_device

    def start_confirming_device(is_restarted):
        network, device = start_device(is_restarted)
        enable_gateways(network)
        return network, device

    stack.enter_context(mock.patch.object(Fetcher, "_build_request", add_nonce))
    stack.enter_context(mock.patch.object(Fetcher, "fetch_reply", check_confirmation))
    stack.enter_context(mock.patch.object(checks, "start_idle_device", start_confirming_device))


def withhold_behind_versions(network):
    """The primary also answers each poll with a newer version, which a schedule in progress gives it."""
    withhold_releases(network)
    cache = network.gateways[0].service._updates
    build_reply = cache.build_fetch_reply

    def add_version(sensor_index, request):
        network.commit_round(is_training=False)
        return build_reply(sensor_index, replace(request, needs_version=True))

    cache.build_fetch_reply = add_version


def measure_download_s(is_restarted):
    """Return the radio seconds of a wake that gets a release from an honest gateway."""
    network, device = checks.start_idle_device(is_restarted)
    network.publish_release()
    device.run_wake()
    listening_bytes = LISTENING_BYTES * sum(item.is_uplink for item in network.transmissions)
    return 8 * (network.get_total_bytes() + listening_bytes) / 20000


if __name__ == "__main__":
    print("| Design | --once | Idle day, s | Release, s | Worst delay, longest sleeps | With versions |")
    for design in ("product", "in polls", "also after downloads"):
        with ExitStack() as patches:
            if design != "product":
                enable_sensors(patches, design != "in polls")
            for is_once in (False, True):
                costs_s = checks.measure_idle_day(is_once)[1], measure_download_s(is_once)
                delays = [checks.measure_worst_delay(is_once)]
                with mock.patch.object(checks, "withhold_releases", withhold_behind_versions):
                    delays.append(checks.measure_worst_delay(is_once))
                print(f"| {design} | {is_once} |", *(f"{value:.3f} |" for value in (*costs_s, *delays)))
