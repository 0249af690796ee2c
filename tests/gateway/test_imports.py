import subprocess
import sys

PROGRAM = """
import sys
from maskvote.cli.main import create_app
create_app("gateway")
import maskvote.gateway.main
print(*sys.modules)
"""


def test_gateway_loads_no_large_module_that_it_does_not_call():
    output = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, check=True)
    modules = set(output.stdout.split())
    assert "maskvote.gateway.node" in modules
    assert not modules & {"scipy", "aiohttp", "prometheus_client", "maskvote.cli.operator_commands"}
