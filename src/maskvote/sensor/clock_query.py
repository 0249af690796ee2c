"""Asks for a cloud node's clock, by which a sensor whose own clock stops counts its time without power."""

from msgspec.structs import replace

from maskvote.protocol.clock_proofs import NONCE_SIZE_BYTES, verify_clock_proof
from maskvote.protocol.sensor_messages import FetchReply, RequestSection, Section
from maskvote.runtime.host import Host
from maskvote.sensor.client import REPORT_QUERY
from maskvote.sensor.ledger import CLOUD_CLOCK
from maskvote.sensor.link import CONTINUATION_SHARE, MAX_OPTIONAL_ATTEMPTS, Operation, RadioLink, Task


def query_cloud_clock(host: Host, link: RadioLink, gateway_index: int, report_key: bytes) -> Task[bool]:
    """Apply the reading to the ledger. Return False if that gateway has delivered no valid proof."""
    client, nonce = link.clients[gateway_index], host.get_random_bytes(NONCE_SIZE_BYTES)
    start_s = host.duration_clock.get_time_s()
    client.start_fetch(replace(REPORT_QUERY, sections={RequestSection.CLOCK_NONCE: nonce}))
    operation = Operation(MAX_OPTIONAL_ATTEMPTS, start_share=CONTINUATION_SHARE, is_query=True)
    if not isinstance(reply := (yield from link.run_operation(client, operation)), FetchReply):
        return False
    try:
        reading = verify_clock_proof(reply.sections.get(Section.CLOCK, b""), report_key, nonce)
    except ValueError:
        host.counters["rejected_clock_proof"] += 1
        return False
    link.budget.apply_clock_reading(CLOUD_CLOCK, reading, host.duration_clock.get_time_s() - start_s)
    return True
