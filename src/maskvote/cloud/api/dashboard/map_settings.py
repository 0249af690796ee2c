"""The map's library, which the relay serves, and its tile server, if the operator names one."""

import re
from dataclasses import dataclass
from importlib.resources import files

from maskvote.errors import InputError

# The origin goes into a Content-Security-Policy, so it may have no separator and no wildcard.
_TILE_URL_PATTERN = re.compile(r"(https?://[a-z0-9][a-z0-9.-]*(?::[0-9]{1,5})?)/[!-~]+", re.I | re.A)
_TILE_PLACEHOLDERS = ({"{z}", "{x}", "{y}"}, {"{z}", "{x}", "{-y}"})
# By name: the package, the directory in it, and the media type
_ASSETS = {
    "leaflet.js": ("xstatic.pkg.leaflet", "data", "text/javascript"),
    "leaflet.css": ("xstatic.pkg.leaflet", "data", "text/css"),
    "map.js": (__package__, "templates", "text/javascript"),
    "actions.js": (__package__, "templates", "text/javascript"),
}
ASSET_NAMES = tuple(_ASSETS)


@dataclass(frozen=True)
class MapSettings:
    """Without `tile_url`, the map has only markers, and the page loads nothing from elsewhere."""

    tile_url: str = ""
    tile_attribution: str = ""

    def __post_init__(self) -> None:
        placeholders = set(re.findall(r"\{[^}]*\}?", self.tile_url))
        if self.tile_url and not (self.tile_origin and placeholders in _TILE_PLACEHOLDERS):
            raise InputError(
                f"--tile-url {self.tile_url!r}: expected an address like "
                "https://tiles.example.org/{z}/{x}/{y}.png, with only those three placeholders"
            )

    @property
    def tile_origin(self) -> str:
        match = _TILE_URL_PATTERN.fullmatch(self.tile_url)
        return match[1] if match else ""


def read_asset(name: str) -> tuple[bytes, str]:
    """Return the content and the media type of one of ASSET_NAMES."""
    package, directory, media_type = _ASSETS[name]
    return (files(package) / directory / name).read_bytes(), f"{media_type}; charset=utf-8"
