"""Schemathesis checks a running cluster's replies against its OpenAPI description."""

import json
import subprocess
import sys
from pathlib import Path

from tests.provisioning.running_cluster import RunningCluster, wait_until
from tests.reports.test_real_cluster import list_leaks, report_leak

# Their arguments are addresses, to which the nodes would then send.
OMITTED_COMMANDS = ("EnrollNode", "Configure")
CONFIGURATION = """
[generation]
deterministic = true
max-examples = 10

[checks]
# A well-formed request may name an unknown sensor. 503 is the documented reply while a node cannot serve it.
positive_data_acceptance.expected-statuses = ["2xx", "400", "503"]
not_a_server_error.expected-statuses = ["2xx", "4xx", "503"]

[[operations]]
include-path = "/v1/sensor"
parameters = { id = "s0-0" }

[[operations]]
include-path = "/v1/votes"
parameters = { sensor = "s0-0" }
"""


def test_the_api_conforms_to_its_description(tmp_path):
    with RunningCluster(tmp_path / "cluster", districts=("d0", "d1")) as cluster:
        (tmp_path / "sites.csv").write_text("sensor_id,latitude,longitude\ns0-0,59.9,10.7\n")
        cluster.run("sensors", "update", tmp_path / "sites.csv")
        for name in ("s0-0", "s1-0"):
            wait_until(lambda name=name: report_leak(cluster, name), "a receipt")
        wait_until(lambda: len(list_leaks(cluster)) == 2, "the alarms")
        cluster.run("alarms", "close", "s1-0-1", "--outcome", "leak")
        sensors = cluster.start_sensors()
        cluster.wait_for_round(counted_votes=4)
        cluster.stop_nodes(sensors)
        cluster.run("rollback", 0)
        cluster.run("download", tmp_path / "model")

        description = cluster.client.get_json("openapi.json")
        schemas = description["components"]["schemas"]
        assert {"alarm_id", "group_id", "status"} <= set(schemas["AlarmRow"]["required"])
        command = schemas["CommandRequest"]["properties"]["command"]
        command["anyOf"] = [item for item in command["anyOf"] if not item["$ref"].endswith(OMITTED_COMMANDS)]
        del command["discriminator"]
        (tmp_path / "openapi.json").write_text(json.dumps(description))
        (tmp_path / "schemathesis.toml").write_text(CONFIGURATION)
        bundle = cluster.provisioned.operator_config_file.parent
        arguments = [
            *(Path(sys.executable).with_name("schemathesis"), "run", "openapi.json", "--no-color"),
            *(
                "--url",
                f"https://{cluster.client.select_node()}",
                "--phases",
                "coverage,fuzzing",
                "--request-timeout",
                "120",
            ),
            # The certificate names cloud.maskvote, and not the loopback address.
            *("--tls-verify", "false", "--request-cert", bundle / "operator.crt"),
            *("--request-cert-key", bundle / "operator.key", "--suppress-health-check", "all"),
        ]
        for method in ("GET", "POST"):  # The commands may revoke any node, so the reads come first.
            result = subprocess.run(
                [*arguments, "--include-method", method], cwd=tmp_path, capture_output=True
            )
            assert result.returncode == 0, (result.stdout + result.stderr).decode()
