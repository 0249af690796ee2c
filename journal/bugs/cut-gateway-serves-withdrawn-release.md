# A gateway without backhaul rolled out a withdrawn release

**Found by** an independent test of the [fix for cloud outages](cloud-outage-withholds-release.md), which caused it.

**Symptom.** A primary lost its backhaul during a rollout, and a rollback then withdrew that release. All 8 observed sensors installed it afterwards,
although their standby had the rollback, and kept it for 6 to 12 periods. Before that fix, none installed it.

**Cause.** The gateway delivered its release whenever it had no leader. The short sleep did not bound the damage, since a standby queues downloads after a failover.

**Fix.** It delivers or resumes a release only if the district has no partner, or that partner's inventory in the current session is of no later round.
In a cloud outage the partners stay connected, and a rollback always opens a later round.

**Test.** `test_a_gateway_without_a_leader_serves_no_release_that_its_partner_may_have_replaced`.

## Without any backhaul

A gateway that reaches neither the cloud nor its partner delivered no release.
 The gateway cannot tell that from the case above, in which the withdrawn model's alarms do reach the cloud.
Serving a sensor's second request would not tell them apart either, since a sensor that the standby has queued also returns to its primary.
The sensor can tell, so it now flags a fetch after its other gateway has failed, and the gateway then delivers.
