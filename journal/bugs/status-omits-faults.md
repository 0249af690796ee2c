# `status` omits two faults, and sensors of 0.3.0 count as silent (open)

**Found by** independent tests of the core and of the operator's tools. No fix has been tried yet.

| Symptom | Cause | Test, expected to fail |
|---|---|---|
| `status` is healthy while no gateway reaches its partner, so no vote is `saved` | `GatewayState` has no partner's state | `test_status_names_gateways_that_cannot_reach_their_partners` |
| `status` is healthy while a cloud node's certificate has expired, which every client refuses | Nodes ignore validity periods | `test_status_names_a_cloud_node_whose_certificate_has_expired` |
| Three days after the upgrade, each sensor that still runs 0.3.0 is `silent`, with "no recent recordings" | It sends no nights, and the silence rule does not know why | `test_a_sensor_of_0_3_0_that_makes_contact_is_not_silent` |
