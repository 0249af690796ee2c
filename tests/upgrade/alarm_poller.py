"""A dispatcher who lists the alarms throughout an upgrade."""

import threading
from contextlib import contextmanager

from maskvote.cloud.api.client import ApiClient
from maskvote.errors import InputError, StalledError

POLL_INTERVAL_S = 0.2


@contextmanager
def poll_alarms(operator_config_file):
    """Yield the list of replies. Fail at the end if any read has failed within the default timeout."""
    client, is_stopped, replies, errors = ApiClient(operator_config_file), threading.Event(), [], []

    def read_alarms():
        while not is_stopped.wait(POLL_INTERVAL_S):
            try:
                replies.append(client.get_json("alarms"))
            except (InputError, StalledError) as error:
                errors.append(error)

    thread = threading.Thread(target=read_alarms)
    thread.start()
    try:
        yield replies
    finally:
        is_stopped.set()
        thread.join()
    assert replies and not errors
