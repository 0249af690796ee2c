"""What must hold some time after every fault is repaired. Each method returns what is missing, or None."""

import msgspec

from maskvote.cloud.state.release_state import ReleaseJob
from maskvote.consensus.storage import ENTRY_TABLE
from maskvote.protocol.keys import get_gateway_name
from maskvote.runtime.store import find_damaged_rows
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.committed_log import VoteKey
from maskvote.simulation.deterministic.durable_log import read_intact_entry
from maskvote.simulation.deterministic.reads import Reader


class Convergence:
    def __init__(self, cluster: SimulatedCluster, reader: Reader, revoked_sensors: set[int]) -> None:
        self._cluster, self._log, self._reader, self._revoked_sensors = (
            cluster,
            cluster.log,
            reader,
            revoked_sensors,
        )
        self._round_number, self._release_number = cluster.log.version_number + 1, cluster.log.release_number

    def find_blocker(self) -> str | None:
        """A later round must commit and reach every device, and each earlier vote must have an outcome."""
        if not any(
            record.round and record.version_number > self._round_number
            for record in self._log.records.values()
        ):
            return f"no round after round {self._round_number} is committed"
        jobs = msgspec.msgpack.decode(self._log.get_part("release_jobs"), type=list[ReleaseJob])
        if any(job.version_number < self._round_number for job in jobs):
            return f"P10 is broken: the release of version {jobs[0].version_number} is not computed"
        return self._find_lagging_device() or self._find_open_votes() or self._find_damage()

    def _find_lagging_device(self) -> str | None:
        cluster, log = self._cluster, self._log
        for cloud in cluster.clouds:
            if (
                cloud.node is None
                or not cloud.node.log.is_caught_up
                or cloud.node.log.commit_index != log.last.index
            ):
                return f"{cloud.name} has not caught up with entry {log.last.index}"
        for index in log.topology.list_enrolled_gateways():
            node = cluster.gateways[index].node
            if (
                node is None
                or not node.is_serving
                or node.intake.certified.version.number != log.version_number
            ):
                return f"{get_gateway_name(index)} does not serve version {log.version_number}"
            if log.release_number != (node.intake.release.release.number if node.intake.release else 0):
                return f"P10 is broken: {get_gateway_name(index)} does not serve release {log.release_number}"
        for index, sensor in enumerate(cluster.sensors[: cluster.deployment.gateway_count]):
            if not self.has_gateway(index):
                continue
            if sensor.node is None or sensor.node.version.number < self._round_number:
                return f"{sensor.name} lacks version {self._round_number}"
            if (sensor.node.release.number if sensor.node.release else 0) < self._release_number:
                return f"P10 is broken: {sensor.name} lacks release {self._release_number}"
        return None

    def _find_open_votes(self) -> str | None:
        votes = list(
            filter(self.is_traceable, self._cluster.checker.list_unaccounted_votes(self._round_number))
        )
        return f"P3 is broken: the acknowledged votes {votes} have no committed outcome" if votes else None

    def _find_damage(self) -> str | None:
        clouds = self._cluster.clouds
        for machine in self._cluster.servers:
            if rows := find_damaged_rows(machine.disk):
                return f"P9 is broken: {machine.name} keeps the damaged rows {rows}"
        for cloud in clouds:
            assert cloud.node is not None
            self._reader.check_records(cloud.node)
            indexes = cloud.node.log.list_indexes()
            for index in indexes:
                if not read_intact_entry(cloud.disk, index) and any(
                    read_intact_entry(other.disk, index) for other in clouds
                ):
                    return f"P9 is broken: {cloud.name} has not repaired entry {index}"
            if surplus := cloud.disk.durable[ENTRY_TABLE].keys() - indexes:
                return f"{cloud.name} has not deleted the entries {sorted(surplus)}"
        return None

    def _has_round_record(self, round_number: int) -> bool:
        """A round's record is gone if it was compacted, discarded by a restore, or damaged on every node."""
        return any(
            read_intact_entry(cloud.disk, index)
            for index, record in self._log.records.items()
            if record.version is not None and record.version_number == round_number
            for cloud in self._cluster.clouds
        )

    def has_gateway(self, sensor_index: int) -> bool:
        topology = self._log.topology
        district = topology.districts[self._log.fleet.get_districts()[sensor_index]]
        return any(topology.gateways[index].is_enrolled for index in district.get_gateways())

    def is_traceable(self, vote: VoteKey) -> bool:
        """Whether any device still knows of the vote and can tell the cloud."""
        cluster, restored = self._cluster, self._cluster.checker.restore_counts
        if vote in cluster.checker.unknown_votes and not self._has_round_record(vote[0]):
            return False
        enrolled = set(map(get_gateway_name, cluster.log.topology.list_enrolled_gateways()))
        if any(name in enrolled and name not in restored for name in cluster.checker.vote_holders[vote]):
            return True
        names = [name for name, index in cluster.sensor_indexes.items() if index == vote[1]]
        is_impaired = any(name in restored or name in cluster.airtime_limits_s for name in names)
        return not is_impaired and vote[1] not in self._revoked_sensors and self.has_gateway(vote[1])
