"""A command line before 0.4.0 derives wrong keys, so the cloud refuses those that it can recognize."""

import pytest

from maskvote.cloud.state.pair_keys import add_keys
from maskvote.errors import InputError
from maskvote.protocol.sealed_keys import CLOUD_RECIPIENT, SEALED_SECRET_SIZE_BYTES, SealedKeys
from tests.cloud.cluster_harness import Cluster


@pytest.mark.parametrize("secret_size_bytes", [0, SEALED_SECRET_SIZE_BYTES])
def test_report_keys_that_were_sealed_like_a_gateways_are_refused(secret_size_bytes):
    keys = SealedKeys(CLOUD_RECIPIENT, 0, bytes(8), bytes(16), bytes(secret_size_bytes))
    with pytest.raises(InputError, match="upgrade maskvote on this machine"):
        add_keys(Cluster().state, [keys])
