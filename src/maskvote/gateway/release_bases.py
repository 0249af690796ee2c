"""The recent releases that a gateway codes a later one against (journal/release-deltas.md).

They are kept in memory only. After a restart, a release is coded against version 0 until the next one.
"""

from maskvote.protocol.releases import CertifiedRelease

RETAINED_RELEASE_COUNT = 4  # the deployed release, the previous one, and two staged ones
# A sensor that still lacks a release after this many deltas may hold another mask under its base's number,
# as after a restore from a stale backup. It gets the coding against version 0 (P10).
MAX_DELTA_OFFER_COUNT = 2


class ReleaseBases:
    """`previous_number` is the release that was deployed before `deployed_number`, or 0 if unknown."""

    def __init__(self, deployed: CertifiedRelease | None) -> None:
        self.deployed_number = self.previous_number = 0
        self._levels: dict[int, bytes] = {}  # by release number, in the order of their last use
        self._offer_counts: dict[int, dict[int, int]] = {}  # by base number, then by sensor
        self.record_releases(deployed, None)

    def record_releases(self, deployed: CertifiedRelease | None, staged: CertifiedRelease | None) -> None:
        for certified in filter(None, (staged, deployed)):
            self._levels.pop(certified.release.number, None)
            self._levels[certified.release.number] = certified.release.publication.levels
        for number in list(self._levels)[:-RETAINED_RELEASE_COUNT]:
            del self._levels[number]
            self._offer_counts.pop(number, None)
        if deployed is not None and deployed.release.number != self.deployed_number:
            self.previous_number, self.deployed_number = self.deployed_number, deployed.release.number

    def get_levels(self, release_number: int) -> bytes | None:
        return self._levels.get(release_number)

    def record_offer(self, sensor_index: int, base_number: int) -> None:
        """Count a reply whose release is coded against `base_number`, which must be retained."""
        counts = self._offer_counts.setdefault(base_number, {})
        counts[sensor_index] = counts.get(sensor_index, 0) + 1

    def has_exhausted_offers(self, sensor_index: int, base_number: int) -> bool:
        counts = self._offer_counts.get(base_number)
        return counts is not None and counts.get(sensor_index, 0) >= MAX_DELTA_OFFER_COUNT
