# A replayed early fetch replaces a contact and delays `silent`

**Found by** an independent test of the early fetch. The bug was never released.

**Symptom.** A cloud node was down during a sensor's last wakes. 1.5 days later, that sensor's gateway lost its disk and served a replay of its first datagram, and the cloud node started before its peers.
The last contact moved by 1.5 days on all nodes, and at 2.3 days that sensor was the only one of 24 that was not silent.

**Cause.** A node dropped an [early fetch's](../early-fetch.md) contact if its own table had one, and otherwise stored it without its marker. A lagging node thus turned a replay into an ordinary contact, whose later time won every merge.

**Fix.** The check on arrival is deleted, and the stored row keeps its marker. In the merge, an ordinary contact beats a marked one, and the earlier of two marked ones wins. That is still the maximum of a total order,
so it does not matter which node hears what first. A lagging node shows the replay's time until it hears a peer. The three readers of the label cursor map the marker to 0.

The same test showed that a gateway also serves a replay if it was killed in the second before it stores a contact. The merge covers that case, and the protocol's page now names it.

**Tests.** `test_replay_through_a_lagging_cloud_node_delays_no_silent_alarm` and `test_the_merge_in_any_order_equals_a_naive_reference`.
