# A new token in the webhook's URL dropped undelivered events

**Symptom.** `alarms forward URL --skip-history` retried a leak event under an expired token. After a restart with the new token, it never posted that event, and said nothing.

**Cause.** The default state file is named by the whole URL, so the restart was a first run, which skips the history.

**Fix.** A first run with `--skip-history` reads the cluster's other default state files. If a stopped forwarder has pending events, or the stream has events after its cursor, the command exits with status 2 and names both choices of `--state-file`.
It cannot read the file of a forwarder that still runs, which keeps retrying its own events.

**Options that lost.** A name without the URL's query misses tokens in the path, and merges two channels of one host. Taking over the other file's events by default would send an abandoned forwarder's whole backlog to a new pager.

**Test.** `test_a_new_url_skips_no_event_that_a_stopped_forwarder_lacks`.
