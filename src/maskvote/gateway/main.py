"""Entry point of a gateway process."""

from maskvote.gateway.coap_endpoint import start_coap_endpoint
from maskvote.gateway.node import GatewayNode
from maskvote.protocol.config import GatewayConfig
from maskvote.runtime.credentials import load_credentials
from maskvote.runtime.host import Host
from maskvote.runtime.shell import ShellHooks, run_node


def run_gateway(config: GatewayConfig, hooks: ShellHooks = ShellHooks()) -> None:  # noqa: B008 (frozen)
    credentials = load_credentials(config, "gateway")

    def create_node(host: Host) -> GatewayNode:
        return GatewayNode(host, config, credentials.identity, credentials.anchor, credentials.signing_key)

    async def start_services(node: GatewayNode) -> object:
        if config.metrics_bind_address is not None:
            from maskvote.runtime.metrics import start_metrics_server  # Its libraries take 13 MB.

            await start_metrics_server(
                config.metrics_bind_address,
                lambda: node.host.counters,
                node.get_gauges,
                lambda: node.is_serving and not node.intake.is_stale,
                config.certificate_file,
            )
        endpoint = await start_coap_endpoint(node.intake, config)
        if hooks.wrap_datagram_handler is None:
            endpoint.start_broadcasts()
        else:  # The simulated radio also fetches the broadcast windows through this handler.
            endpoint.handle_datagram = hooks.wrap_datagram_handler(endpoint.handle_datagram)
        return endpoint

    run_node(config, "gateway", hooks, create_node, start_services)
