"""The faults that need a recovery ballot, and the operator who answers them."""

import math

from maskvote.cloud.state import commands
from maskvote.cloud.state.operators import CloudRecord, CloudRegistry
from maskvote.protocol.registry import get_quorum_size
from maskvote.simulation.deterministic.cluster import SimulatedCluster
from maskvote.simulation.deterministic.faults import FaultInjector
from maskvote.simulation.deterministic.operator_client import OperatorClient
from maskvote.simulation.deterministic.reads import Reader

ATTEMPT_COUNTS = (1, 2, math.inf)
MAX_REACTION_DELAY_S = 2.0


class Disasters:
    """It has its own client, since an ordinary command that waits for a quorum would block the queue."""

    def __init__(self, cluster: SimulatedCluster, injector: FaultInjector, reader: Reader) -> None:
        self._cluster, self._random, self._injector, self._reader = cluster, cluster.random, injector, reader
        self.operator = OperatorClient(cluster)

    def lose_gateways(self) -> None:
        """The operator takes more than 40% of the gateways for lost, but they come back."""
        cluster, random = self._cluster, self._random
        enrolled = cluster.log.topology.list_enrolled_gateways()
        survivor_count = random.randint(1, max(1, get_quorum_size(len(enrolled)) - 1))
        lost = tuple(sorted(random.sample(enrolled, len(enrolled) - survivor_count)))
        duration_s = random.uniform(1, 10)
        self._injector.on_fault("lose_gateways", str(lost))
        for index in lost:
            self._injector.isolate_machine(cluster.gateways[index], duration_s)

        def override_quorum() -> None:
            command = commands.RevokeGateways(lost, is_override=True)
            self.operator.submit_command(command, max_attempt_count=random.choice(ATTEMPT_COUNTS))

        cluster.scheduler.call_later(random.uniform(0, MAX_REACTION_DELAY_S), override_quorum)

    def lose_cloud_disks(self) -> None:
        if not self._reader.backups:
            return
        self._injector.on_fault("lose_cloud_disks", "cluster")
        for cloud in self._cluster.clouds:
            cloud.restore_disk({})
        for cloud in self._cluster.clouds:
            cloud.boot()
        self._cluster.scheduler.call_later(self._random.uniform(0, MAX_REACTION_DELAY_S), self.restore_backup)

    def restore_backup(self) -> None:
        backup, topology = self._random.choice(self._reader.backups), self._cluster.log.topology
        first, second, third = (
            CloudRecord(node.address, node.client_address, node.generation) for node in topology.clouds
        )
        clouds = CloudRegistry(key_set=topology.key_set, nodes=(first, second, third))
        command = commands.RecordRecovery(
            self._cluster.log.records[backup.log.snapshot.head.index].version_number, clouds
        )
        self.operator.submit_command(
            command,
            backup=backup.log,
            pages=backup.pages,
            max_attempt_count=self._random.choice(ATTEMPT_COUNTS),
        )
