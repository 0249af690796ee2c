# A second leak opened no second alert

**Found by** a design review.

**Cause.** `MaskvoteLeakAlarm` had no varying label, so it kept firing as one alert. `MaskvoteSilentSensors` fired for any silent sensor, which a large fleet always has.

**Fix.** The number of new leaks is a label, so each change of it opens an alert, also a fall. A new leak that coincides with an acknowledgment within one scrape opens none; the [forwarder](../../docs/reference/api.md#events) has an event for each.
Silent sensors alert from 1% of the fleet on.

**Test.** The last case of `tests/runtime/alert_tests.yml`, which `test_prometheus_accepts_the_configuration_and_fires_the_alerts` runs.
