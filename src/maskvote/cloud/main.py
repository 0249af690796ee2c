"""Entry point of a cloud process."""

import gc
import sys

from maskvote.cloud.api.server import start_api
from maskvote.cloud.node import CloudNode
from maskvote.protocol.config import CloudConfig
from maskvote.runtime.credentials import load_credentials, read_file
from maskvote.runtime.shell import ShellHooks, run_node

# While a thread computes a reply, the event loop waits this long for the GIL after each system call.
THREAD_SWITCH_INTERVAL_S = 0.0002
# With the default of 700, the collector takes three quarters of the time to unpickle a worker's results.
COLLECTION_THRESHOLD = 20_000


def run_cloud(config: CloudConfig, hooks: ShellHooks = ShellHooks()) -> None:  # noqa: B008 (frozen)
    sys.setswitchinterval(THREAD_SWITCH_INTERVAL_S)
    gc.set_threshold(COLLECTION_THRESHOLD)
    credentials = load_credentials(config, "cloud")
    genesis = read_file(config.genesis_file)

    async def start_services(node: CloudNode) -> object:
        node.holds_fleet_secret = config.fleet_secret_file.exists()
        return await start_api(node, config)

    run_node(
        config,
        "cloud",
        hooks,
        lambda host: CloudNode(host, config, credentials, genesis),
        start_services,
        CloudNode.stop,
    )
