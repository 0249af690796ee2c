"""Applies the receipts of a fetch, and sends in queries the batches that it could not carry."""

from collections.abc import Callable, Iterable
from functools import partial

from maskvote.protocol.sensor_messages import FetchReply, Section
from maskvote.protocol.votes import VoteStatus
from maskvote.sensor.client import REPORT_QUERY, GatewayClient
from maskvote.sensor.link import Failure, Operation, RadioLink
from maskvote.sensor.reporter import Reporter

MAX_QUERY_COUNT = 32  # per gateway and call
BACKLOG_SPARE_SHARE = 0.5  # of the budget, which batches that are not urgent leave for votes and releases


class ReportQueries:
    __slots__ = ("_link", "_reporter")

    def __init__(self, link: RadioLink, reporter: Reporter) -> None:
        self._link, self._reporter = link, reporter

    def finish_fetch(
        self,
        contacted: Iterable[GatewayClient],
        replies: dict[GatewayClient, dict[Section, bytes]],
        on_done: Callable[[], None],
    ) -> None:
        """A gateway that has refused the fetch still takes reports."""
        clients = []
        for client in contacted:
            if (sections := replies.get(client, client.refusal_sections)) is not None and (
                self._apply_receipt(client, sections) or client.sent_report is None
            ):
                clients.append(client)
            elif replies:
                self._reporter.skip_gateway(client.gateway_index)
        self.send_backlogs(clients, on_done)

    def send_backlogs(
        self, clients: list[GatewayClient], on_done: Callable[[], None], query_count: int = 0
    ) -> None:
        if not clients:
            on_done()
            return
        client, reporter, send_to_others = (
            clients[0],
            self._reporter,
            partial(self.send_backlogs, clients[1:], on_done),
        )
        if query_count == MAX_QUERY_COUNT or not reporter.has_backlog(client.gateway_index):
            send_to_others()
            return
        id_context = client.id_context

        def handle_sections(sections: dict[Section, bytes] | None) -> None:
            if (
                sections is not None and client.sent_report is None
            ):  # A session's first request has less room.
                if query_count and client.id_context == id_context:
                    reporter.replace_journal("its counters no longer fit max_datagram_bytes")
            elif sections is None or not self._apply_receipt(client, sections):
                reporter.skip_gateway(client.gateway_index)
                send_to_others()
                return
            self.send_backlogs(clients, on_done, query_count + 1)

        def handle_reply(_: GatewayClient, reply: FetchReply | VoteStatus) -> bool:
            assert isinstance(reply, FetchReply)
            handle_sections(reply.sections)
            return True

        def handle_failure(failure: Failure) -> None:
            if failure is Failure.OVER_BUDGET:
                send_to_others()
            else:
                handle_sections(client.refusal_sections)

        extend_request = partial(reporter.extend_request, client.gateway_index)
        start_query = partial(GatewayClient.start_fetch, request=REPORT_QUERY, extend_request=extend_request)
        operation = Operation(
            [client], start_query, handle_reply, handle_failure, is_cross_check=True, is_query=True
        )
        if client.gateway_index not in reporter.list_urgent_gateways():
            operation.spare_bytes = int(BACKLOG_SPARE_SHARE * self._link.budget.capacity_bytes)
            operation.is_optional = True
        self._link.run_operation(operation)

    def _apply_receipt(self, client: GatewayClient, sections: dict[Section, bytes]) -> bool:
        try:
            return self._reporter.apply_reply(client.gateway_index, client.sent_report, sections)
        except ValueError:  # A malformed receipt counts as none.
            return False
