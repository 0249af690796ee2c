"""What each sensor's last contact says about the device."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from maskvote.cloud.reports.service import ReportService
from maskvote.protocol.device_status import UNKNOWN_BATTERY


class HealthLists(NamedTuple):
    """An element is None until the sensor has reported it."""

    last_contacts_s: list[int | None]
    releases: list[int | None]
    battery_percents: list[int | None]
    software_versions: list[str | None]


def list_health_columns(reports: ReportService, sensors: NDArray[np.integer]) -> HealthLists:
    contacts, devices = (table.take_rows(sensors) for table in (reports.contacts, reports.devices))
    has_contact, has_battery = contacts["contact_s"] > 0, devices["battery_percent"] != UNKNOWN_BATTERY
    versions = devices["software_version"].tolist()
    texts = {version: version.decode("ascii", "replace") or None for version in set(versions)}
    return HealthLists(
        _list_known(contacts["contact_s"], has_contact),
        _list_known(contacts["release"], has_contact),
        _list_known(devices["battery_percent"], has_battery & (devices["contact_s"] > 0)),
        list(map(texts.__getitem__, versions)),
    )


def _list_known(values: NDArray[Any], is_known: NDArray[np.bool_]) -> list[int | None]:
    return list(np.where(is_known, values, np.array(None)).tolist())
