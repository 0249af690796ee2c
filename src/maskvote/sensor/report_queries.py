"""Applies the receipts of a fetch, and sends in queries the batches that it could not carry."""

from functools import partial

from maskvote.protocol.sensor_messages import FetchReply, Section
from maskvote.sensor.client import REPORT_QUERY, GatewayClient
from maskvote.sensor.link import CONTINUATION_SHARE, Failure, Operation, RadioLink, Task
from maskvote.sensor.reporter import Reporter

MAX_QUERY_COUNT = 32  # per gateway and call
BACKLOG_SPARE_SHARE = 0.5  # of the budget, which batches that are not urgent leave for votes and releases


def finish_reports(
    link: RadioLink, reporter: Reporter, replies: dict[int, dict[Section, bytes] | None], has_fetched: bool
) -> Task[None]:
    """`replies` has the sections of each gateway that a fetch has tried, also from a refusal."""
    answering = []
    for index, sections in replies.items():
        client = link.clients[index]
        if sections is not None and (
            _apply_receipt(reporter, client, sections) or client.sent_report is None
        ):
            answering.append(index)
        elif has_fetched:
            reporter.skip_gateway(index)
    for index in answering:
        yield from send_backlog(link, reporter, index)


def send_backlog(link: RadioLink, reporter: Reporter, gateway_index: int) -> Task[None]:
    client = link.clients[gateway_index]
    for query_index in range(MAX_QUERY_COUNT):
        if not reporter.has_backlog(gateway_index):
            return
        operation, id_context = Operation(start_share=CONTINUATION_SHARE, is_query=True), client.id_context
        if gateway_index not in reporter.list_urgent_gateways():
            spare_bytes = int(BACKLOG_SPARE_SHARE * link.budget.capacity_bytes)
            operation = Operation(link.count_optional_attempts(gateway_index), spare_bytes, is_query=True)
        client.start_fetch(REPORT_QUERY, None, partial(reporter.extend_request, gateway_index))
        if (result := (yield from link.run_operation(client, operation))) is Failure.OVER_BUDGET:
            return
        sections = result.sections if isinstance(result, FetchReply) else client.refusal_sections
        if sections is not None and client.sent_report is None:  # A session's first request has less room.
            if query_index and client.id_context == id_context:
                reporter.replace_journal("its counters no longer fit max_datagram_bytes")
        elif sections is None or not _apply_receipt(reporter, client, sections):
            reporter.skip_gateway(gateway_index)
            return


def _apply_receipt(reporter: Reporter, client: GatewayClient, sections: dict[Section, bytes]) -> bool:
    try:
        return reporter.apply_reply(client.gateway_index, client.sent_report, sections)
    except ValueError:  # A malformed receipt counts as none.
        return False
