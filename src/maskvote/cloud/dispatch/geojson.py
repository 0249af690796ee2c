"""The alarm list as a FeatureCollection of RFC 7946. Clients import this without NumPy."""

import msgspec

from maskvote.cloud.field.views import ALARM_COLUMNS, Alarms, list_alarm_cells

MEDIA_TYPE = "application/geo+json"


def encode_geojson(view: Alarms) -> bytes:
    """The properties are the columns of the CSV. An alarm without a position has no geometry."""
    features = [
        {
            "type": "Feature",
            "id": row.alarm_id,
            "geometry": None
            if row.latitude is None
            else {"type": "Point", "coordinates": (row.longitude, row.latitude)},
            "properties": dict(zip(ALARM_COLUMNS, cells, strict=True)),
        }
        for row, cells in zip(view.alarms, list_alarm_cells(view), strict=True)
    ]
    return msgspec.json.encode({"type": "FeatureCollection", "features": features})
