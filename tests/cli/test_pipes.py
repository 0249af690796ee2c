import subprocess
import sys

from maskvote.api import load_model
from maskvote.cloud.api.backup import BACKUP_FORMAT


def test_backup_and_model_on_standard_output_are_usable(cluster, tmp_path):
    def read_output(*arguments):
        command = [sys.executable, "-m", "maskvote", *arguments, "/dev/stdout", "-c", cluster.directory]
        return subprocess.run([*command, "--timeout-s", "60"], capture_output=True, check=True).stdout

    for options in ([], ["--json"]):
        assert (
            BACKUP_FORMAT.decode_body(read_output("backup", *options), "the pipe").cluster_id
            == cluster.provisioned.anchor.cluster_id
        )
        (tmp_path / "model").write_bytes(read_output("download", "--version", "0", *options))
        assert load_model(tmp_path / "model").version == 0
