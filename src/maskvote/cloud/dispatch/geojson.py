"""The alarm list as a FeatureCollection of RFC 7946. Clients import this without NumPy."""

from typing import Any

import msgspec

from maskvote.cloud.field.views import ALARM_COLUMNS, Alarms, list_alarm_cells

MEDIA_TYPE = "application/geo+json"


class Point(msgspec.Struct, frozen=True, tag=True, gc=False):
    """The longitude comes first."""

    coordinates: tuple[float, float]


class Feature(msgspec.Struct, frozen=True, tag=True, gc=False):
    """`properties` has the columns of `alarms --csv`. An alarm without a position has no `geometry`."""

    id: str
    geometry: Point | None
    properties: dict[str, Any]


class FeatureCollection(msgspec.Struct, frozen=True, tag=True):
    features: list[Feature]


def encode_geojson(view: Alarms) -> bytes:
    features = [
        Feature(
            row.alarm_id,
            None if row.latitude is None or row.longitude is None else Point((row.longitude, row.latitude)),
            dict(zip(ALARM_COLUMNS, cells, strict=True)),
        )
        for row, cells in zip(view.alarms, list_alarm_cells(view), strict=True)
    ]
    return msgspec.json.encode(FeatureCollection(features))
