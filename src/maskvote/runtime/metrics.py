"""Prometheus metrics and health endpoints over plain HTTP. They expose counts only, never keys or models."""

import socket
import ssl
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from aiohttp import web
from cryptography import x509
from prometheus_client import CollectorRegistry, Gauge, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from maskvote.runtime.credentials import read_file
from maskvote.runtime.sockets import bind_sockets

REJECTED_PREFIX = "rejected_"
METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
# aiohttp keeps an idle connection for an hour, and its descriptor counts against the backhaul's limit.
KEEPALIVE_TIMEOUT_S = 75

GetValues = Callable[[], Mapping[str, float]]


@dataclass(eq=False)
class NodeCollector(Collector):
    get_counters: GetValues
    get_gauges: GetValues
    is_healthy: Callable[[], bool]

    def collect(self) -> Iterator[Metric]:
        rejected = CounterMetricFamily("maskvote_rejected", "Rejected messages, by reason", labels=["reason"])
        for name, value in sorted(self.get_counters().items()):
            if name.startswith(REJECTED_PREFIX):
                rejected.add_metric([name.removeprefix(REJECTED_PREFIX)], value)
            else:
                yield CounterMetricFamily(f"maskvote_{name}", name.replace("_", " "), value=value)
        yield rejected
        for name, value in sorted({**self.get_gauges(), "healthy": self.is_healthy()}.items()):
            yield GaugeMetricFamily(f"maskvote_{name}", name.replace("_", " "), value=float(value))


async def start_metrics_server(
    address: str,
    get_counters: GetValues,
    get_gauges: GetValues,
    is_healthy: Callable[[], bool],
    certificate_file: Path | None = None,
) -> web.AppRunner:
    """Serve /metrics, /livez (the event loop runs) and /healthz (200 if `is_healthy()`, else 503)."""
    registry = CollectorRegistry()
    registry.register(NodeCollector(get_counters, get_gauges, is_healthy))
    ProcessCollector(registry=registry)
    if certificate_file is not None:
        expiry = x509.load_pem_x509_certificate(read_file(certificate_file)).not_valid_after_utc
        name, description = (
            "maskvote_certificate_expiry_timestamp_seconds",
            "End of the certificate's validity",
        )
        Gauge(name, description, registry=registry).set(expiry.timestamp())

    async def get_metrics(_: web.Request) -> web.Response:
        return web.Response(body=generate_latest(registry), headers={"Content-Type": METRICS_CONTENT_TYPE})

    async def get_liveness(_: web.Request) -> web.Response:
        return web.Response(text="alive\n")

    async def get_health(_: web.Request) -> web.Response:
        return (
            web.Response(text="healthy\n") if is_healthy() else web.Response(text="unhealthy\n", status=503)
        )

    application = web.Application()
    application.add_routes(
        [web.get("/metrics", get_metrics), web.get("/livez", get_liveness), web.get("/healthz", get_health)]
    )
    return await serve_application(application, address, "metrics_bind_address")


async def serve_application(
    application: web.Application, address: str, field_name: str, tls_context: ssl.SSLContext | None = None
) -> web.AppRunner:
    """Listen on `address`. `field_name` is the setting that an InputError names if that fails."""
    # aiohttp would inflate a compressed request body past any limit on its Content-Length.
    runner = web.AppRunner(
        application, access_log=None, keepalive_timeout=KEEPALIVE_TIMEOUT_S, auto_decompress=False
    )
    await runner.setup()
    for listener in bind_sockets(address, socket.SOCK_STREAM, field_name):
        await web.SockSite(runner, listener, ssl_context=tls_context).start()
    return runner
