"""Reads one cloud node's views without failover, so that a node outside the quorum is asked too."""

import random
import time

import msgspec

from benchmarks.multi_machine.command_checks import compute_record_digest
from benchmarks.multi_machine.deployment import get_sensor_name
from benchmarks.multi_machine.log_model import (
    LABEL_VALUES,
    NIGHT_COUNT,
    SETTING_NAMES,
    apply_label_range,
    parse_index,
)
from benchmarks.multi_machine.run_record import compute_specified_release_hash
from maskvote.cloud.api.backup import BACKUP_FORMAT
from maskvote.cloud.api.client import ApiClient, Request, UnavailableError
from maskvote.errors import InputError
from maskvote.model.model_file import Model

READ_INTERVAL_S, READ_TIMEOUT_S = 0.1, 4.0
MAX_ALARM_COUNT = 10_000
VIEW_WEIGHTS = {
    "alarms": 10,
    "audit": 10,
    "backup": 1,
    "configuration": 5,
    "credential": 10,
    "fleet": 1,
    "labels": 10,
    "model": 5,
    "sensors": 1,
    "status": 10,
}


class NodeReader:
    """The operator appends to `credential_files` and `labelled_sensors` before it sends their commands."""

    def __init__(self, config_file, node_index, address, events, credential_files, labelled_sensors):
        self._client, self._address, self._events = ApiClient(config_file), address, events
        self._node_name = f"cloud-{node_index}"
        self._credential_files, self._labelled_sensors = credential_files, labelled_sensors

    def run_reads(self):
        while True:
            time.sleep(READ_INTERVAL_S)
            (view,) = random.choices(list(VIEW_WEIGHTS), VIEW_WEIGHTS.values())
            fields = {"view": view, "node": self._node_name, "start_s": self._events.get_time_s()}
            try:
                self._events.append_event("node_read", **fields, **getattr(self, f"_read_{view}")())
            except (UnavailableError, InputError) as error:
                self._events.append_event("node_read_failed", **fields, reason=str(error))

    def _fetch_body(self, path, client=None, **query):
        request = Request("GET", f"/v1/{path}", query)
        return (client or self._client).send_to_node(self._address, request, READ_TIMEOUT_S)

    def _fetch_json(self, path, **query):
        return msgspec.json.decode(self._fetch_body(path, **query))

    def _read_alarms(self):
        view = self._fetch_json("alarms", status="all", state="leak", limit=MAX_ALARM_COUNT)
        rows = [(parse_index(row["sensor_id"]), row["alarm_id"], row["status"]) for row in view["alarms"]]
        return {"value": {"is_current": view["is_current"], "rows": rows}}

    def _read_audit(self):
        rows = self._fetch_json("audit", limit=1)
        return {"value": rows[-1]["command_id"] if rows else None}

    def _read_backup(self):
        backup = BACKUP_FORMAT.decode_body(self._fetch_body("backup"), self._address)
        entries = msgspec.msgpack.decode(backup.log)["entries"]
        records = {str(entry[0]): compute_record_digest(entry[3]) for entry in entries}
        return {"value": {"version": backup.version, "records": records}}

    def _read_configuration(self):
        configuration = self._fetch_json("configuration")
        return {"value": {name: configuration[name] for name in SETTING_NAMES}}

    def _read_credential(self):
        path = random.choice([self._credential_files[0], *self._credential_files[-2:]])
        try:
            self._fetch_body("operators", ApiClient(path))
        except InputError:
            return {"subject": path.parent.name, "value": False}
        return {"subject": path.parent.name, "value": True}

    def _read_fleet(self):
        return {"value": len(self._fetch_json("sensors")["revoked"])}

    def _read_labels(self):
        sensor, labels = random.choice(self._labelled_sensors[-20:] or [0]), "0" * NIGHT_COUNT
        for row in self._fetch_json("labels", sensor=get_sensor_name(sensor)):
            labels = apply_label_range(labels, row["start_s"], row["end_s"], LABEL_VALUES[row["label"]])
        return {"subject": sensor, "value": labels}

    def _read_model(self):
        model = msgspec.json.decode(self._fetch_body("model"), type=Model)
        return {"value": {"version": model.version, "hash": compute_specified_release_hash(model).hex()}}

    def _read_sensors(self):
        revoked = self._fetch_json("sensors")["revoked"]
        return {"value": [index for index, is_revoked in enumerate(revoked) if is_revoked]}

    def _read_status(self):
        status = self._fetch_json("status")
        if not status["is_current"]:
            raise UnavailableError(status["reason"])
        return {"value": [status["progress"]["version"], status["progress"]["released_version"] or 0]}
