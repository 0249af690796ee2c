# An early fetch could not correct a wrongly dated contact

**Found by** an unrecorded check; this entry was written from the commits ffea74dc and 5077863c. No release has the bug.

**Cause.** The cloud keeps a sensor's first contact against later [early fetches](../early-fetch.md), which could be replays. It therefore also kept one that a wrong clock had dated.

**Fix.** A gateway without the cloud's time sends a challenge, and an early fetch replaces a contact in the future. The merge was [changed again later](replayed-early-fetch-replaces-contact.md).

**Tests.** `test_a_gateway_that_lacks_the_clouds_time_sends_a_challenge` and `test_an_early_fetch_replaces_a_contact_in_the_future`.
