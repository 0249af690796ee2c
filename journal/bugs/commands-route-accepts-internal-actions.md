# The commands route accepted internal actions, and the client overran its timeout

**Found by** independent tests of the operator's tools and of the clients.

**Symptom.** `POST /v1/commands` wrote a `recovery` or an override into the audit trail although none had run, answered 500 to a huge version, and
enrolled a node with port 74000. With every cloud node paused, `--timeout-s 1` took 12 s.

**Cause.** The route decodes every command type, and only the command line checked ports. The client's search for the leader had its own timeouts.

**Fix.** The route refuses those. The search counts toward the timeout, and a short timeout shortens each connection attempt, to no less than 0.5 s.

**Tests.** `test_commands_route_refuses_recoveries_and_invalid_ports`, `test_search_for_a_node_counts_toward_the_timeout`.
