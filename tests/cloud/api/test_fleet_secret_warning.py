"""The status of a cloud node that has not deleted its fleet.secret after an upgrade."""

import pytest

from maskvote.cloud.api.status import build_status
from tests.cloud.cluster_harness import Cluster


@pytest.mark.parametrize("holds_fleet_secret", [False, True])
def test_status_reports_a_remaining_fleet_secret(holds_fleet_secret):
    leader = Cluster().leader
    leader.holds_fleet_secret = holds_fleet_secret
    assert ("delete fleet.secret" in build_status(leader).reason) == holds_fleet_secret
