"""Entry point of a cloud process."""

from maskvote.cloud.api.server import start_api
from maskvote.cloud.node import CloudNode
from maskvote.protocol.config import CloudConfig
from maskvote.runtime.credentials import load_credentials, load_fleet_secret, read_file
from maskvote.runtime.shell import ShellHooks, run_node


def run_cloud(config: CloudConfig, hooks: ShellHooks = ShellHooks()) -> None:  # noqa: B008 (frozen)
    credentials = load_credentials(config, "cloud")
    genesis = read_file(config.genesis_file)
    fleet_secret = load_fleet_secret(config.fleet_secret_file) if config.fleet_secret_file.exists() else None
    run_node(
        config,
        "cloud",
        hooks,
        lambda host: CloudNode(host, config, credentials, genesis, fleet_secret),
        lambda node: start_api(node, config),
    )
