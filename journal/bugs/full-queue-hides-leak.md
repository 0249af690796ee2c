# With one cloud node, a sensor's 513th report was refused

**Found by** a review of the report queue.

**Symptom.** While only one cloud node ran, a sensor that had sent 512 reports got no more receipts, and its next leak raised no alarm.

**Cause.** A gateway makes room by deleting a report that two cloud nodes have. With one, it refused the new report.

**Options.** Deleting the oldest report would leave one copy of a saved report. Forwarding the new one without a receipt makes the sensor repeat its oldest 64 batches, so a later leak is still hidden.

**Fix.** Reports that one cloud node has count against the quota only for a sensor beyond its share of 227 a day.

**Cost.** While two cloud nodes are down, a queue can grow by that share for each sensor.

**Tests.** `test_a_lone_cloud_node_lists_a_leak_after_a_full_report_queue` and `test_a_lone_cloud_node_gets_the_reports_beyond_the_quota_of_a_sensor_within_its_share`.
