"""A status has its latest night's age, not its index, so those of different days can be equal."""

import numpy as np
import pytest

from maskvote.protocol.field_messages import NIGHT_LENGTH_S, STATUS_NIGHT_COUNT
from tests.field.test_delivery import FieldCluster


@pytest.mark.parametrize("score_step", [0.25, 0.0])
def test_each_new_night_has_a_status_in_the_same_session(score_step):
    sensor = FieldCluster().sensors[0]
    agent, session_id, ages = sensor.node, b"session", np.arange(STATUS_NIGHT_COUNT)[::-1]
    for day_index in range(2):
        sensor.set_clock_offset(day_index * NIGHT_LENGTH_S)
        times_s = int(agent.host.schedule_clock.get_time_s()) - NIGHT_LENGTH_S * ages
        scores = agent.release.publication.threshold - 2 + score_step * ((day_index - ages) % 2)
        agent.field.record_scores(
            agent.release, times_s, scores, np.zeros(len(ages), bool), np.zeros(len(ages), np.uint8)
        )
        status = agent.field.build_status(0, session_id, agent.release.number)
        assert status is not None and status.night_age == 0
        agent.field.record_delivery(0, session_id, agent.release.number, status)
        assert agent.field.build_status(0, session_id, agent.release.number) is None
