# `status` hid three facts

**Found by** independent tests of the core and of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `healthy` while no gateway reached its partner, so no vote was `saved` | Gateways did not report their partners | A gateway names a partner that has been absent for a minute, and withdraws that when it connects. `status` lists the pairs of which both gateways serve | `test_status_names_gateways_that_cannot_reach_their_partners` |
| `healthy` while a cloud node's certificate had expired, which every client refuses | Nodes ignore validity periods on purpose | Each cloud node compares its peers' certificates with the cluster's time | `test_status_names_a_cloud_node_whose_certificate_has_expired` |
| After the busiest gateway restarted, another was said to transmit most | The meter is in memory | The line says that it is partial, and for how many gateways | `test_status_keeps_a_restarted_gateways_airtime_or_calls_it_partial` |

The first version of the second fix failed its test: the reason of a delayed round replaces the list of faults. Both faults are now added to any reason.
Storing the meter was rejected, since it would cost a write each minute for a figure that no limit depends on.
