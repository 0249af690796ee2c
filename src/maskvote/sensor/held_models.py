"""The version that a sensor trains on and the release that it detects with, verified and stored."""

from maskvote.protocol import updates
from maskvote.protocol.releases import Release, compute_release_hash, is_release_certificate_valid
from maskvote.protocol.sensor_messages import Section
from maskvote.protocol.versions import compute_version_hash, is_certificate_valid
from maskvote.sensor.config import Enrollment, SensorConfig, require_same_cluster
from maskvote.sensor.state import RELEASE_TABLE, VERSION_TABLE, HeldRelease, HeldVersion, SensorStore

_BROADCAST_KINDS = frozenset({Section.KEY_SET, Section.RELEASE})


class HeldModels:
    """`base` is the version that the next delta applies to: `version`, or version 0 after a delta failed."""

    def __init__(self, store: SensorStore, config: SensorConfig, enrollment: Enrollment) -> None:
        self._store, self._enrollment = store, enrollment
        held_version = store.load_row(VERSION_TABLE, HeldVersion)
        held_release = store.load_row(RELEASE_TABLE, HeldRelease)
        self.key_set = enrollment.key_set
        rows: list[HeldVersion | HeldRelease | None] = [held_version, held_release]
        for row in filter(None, rows):
            require_same_cluster(config, enrollment, row.cluster_id)
            self.key_set = max(self.key_set, row.key_set, key=lambda key_set: key_set.generation)
        self.version = enrollment.genesis if held_version is None else held_version.version
        self.base = self.version if held_version is None or held_version.is_base else enrollment.genesis
        self.release = None if held_release is None else held_release.release
        self._is_release_verified = held_release is not None and held_release.is_verified
        self._min_version = self._min_release = 0

    @property
    def verified_release_number(self) -> int:
        return self.release.number if self.release is not None and self._is_release_verified else 0

    def get_scoring_model(self) -> Release | None:
        """Return the release, or version 0 if the sensor has never held one."""
        if self.release is None and not self._min_release:
            return Release(
                0, self._enrollment.genesis.publication, model_id=self._enrollment.genesis.model_id
            )
        return self.release

    def set_minimum_numbers(self, version_number: int, release_number: int) -> None:
        """The sensor has held these before its disk was restored. An earlier release may be withdrawn."""
        self._min_version, self._min_release = version_number, release_number
        if self.release is not None and self.release.number < release_number:
            self.release = None

    def apply_sections(self, sections: dict[Section, bytes]) -> str | None:
        """Return why a section was refused, or None."""
        try:
            reason = self._verify_and_store(sections)
        except ValueError:
            reason = "malformed_update"
        if reason in ("malformed_update", "certificate") and self.base.number:  # It may itself be damaged.
            self.base = self._enrollment.genesis
            self._save_version()
        return reason

    def apply_broadcast(self, sections: dict[Section, bytes]) -> bool:
        """Return whether the release was stored. Anyone can send these, so a refusal changes nothing."""
        kept = {kind: data for kind, data in sections.items() if kind in _BROADCAST_KINDS}
        try:
            return Section.RELEASE in kept and self._verify_and_store(kept) is None
        except ValueError:
            return False

    def _verify_and_store(self, sections: dict[Section, bytes]) -> str | None:
        settings, key_set = self._enrollment.parameters.settings, self.key_set
        model_id = self._enrollment.genesis.model_id
        if Section.KEY_SET in sections:
            key_set = updates.decode_key_set(sections[Section.KEY_SET])
            if key_set.generation < self.key_set.generation:
                return "old_version"
        if (data := sections.get(Section.VERSION)) is not None:
            certified = updates.decode_version(data, settings, self._get_bases(), key_set, model_id)
            number = certified.version.number
            if number < max(self.base.number + 1, self.version.number, self._min_version):
                return "old_version"
            if not is_certificate_valid(self._enrollment.anchor, certified):
                return "certificate"
            if number > self.version.number:
                version_hash = compute_version_hash(certified.version)
                self._store.record_event("version_accepted", version_number=number, version_hash=version_hash)
            self.base, self.version, self.key_set = certified.version, certified.version, key_set
            self._save_version()
        if (data := sections.get(Section.RELEASE)) is not None:
            release_base = None if self.release is None else self.release.publication.levels
            offered = updates.decode_release(
                data, settings, self._get_bases(), key_set, release_base, model_id
            )
            number, held_number = offered.release.number, 0 if self.release is None else self.release.number
            if number < max(self.verified_release_number + 1, held_number, self._min_release):
                return "old_version"
            if not is_release_certificate_valid(self._enrollment.anchor, offered):
                return "certificate"
            if number > held_number:
                release_hash = compute_release_hash(offered.release)
                self._store.record_event("release_accepted", release_number=number, release_hash=release_hash)
            self.release, self._is_release_verified, self.key_set = offered.release, True, key_set
            self._save_release()
        return None

    def _get_bases(self) -> tuple[bytes, bytes]:
        return self._enrollment.genesis.publication.levels, self.base.publication.levels

    def _save_version(self) -> None:
        row = HeldVersion(self._enrollment.cluster_id, self.version, self.key_set, self.base is self.version)
        self._store.save_row(VERSION_TABLE, row)

    def _save_release(self) -> None:
        row = self.release and HeldRelease(
            self._enrollment.cluster_id, self.release, self.key_set, self._is_release_verified
        )
        self._store.save_row(RELEASE_TABLE, row)
