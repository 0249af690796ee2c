# A gateway without a leader kept a higher duty cycle

**Found by** a review of the fault model, whose argument ignored partners and followers.

**Symptom.** `configure` lowered the duty cycle, and a gateway that reached only its partners or a follower kept transmitting under the earlier limit.

**Cause.** Only the leader's assignment carried the value.

**Options.**

| Option | Result |
|---|---|
| Sign the value in each version | It changes the certificates that sensors of 0.4.0 verify |
| Take the lowest value of any peer, and pass that on | In an outage of the cloud, one lying gateway would throttle the whole fleet |
| Believe a partner whenever there is no leader | A liar could delay the alarms that a lone cloud node would list |
| **Believe any cloud node, and a partner only while none is connected** | Chosen. The gateway then forwards no alarm anyway |

**Fix.** Cloud nodes and gateways announce the configured value at each session's start and after each change. A gateway without a leader uses the lower one, stores it, and drops it at the next leader's update.

**The first version believed every cloud node.** An independent test started one that had missed the command, and a gateway went back from 1% to 3.6%. Only a node that has caught up since its start now overrules a partner,
and the lowest value of all cloud nodes counts. Comparing log indexes would not help, since a liar can claim any.

**A duty cycle of 1 was not announced,** so a follower then overruled no lying partner. It now is (`without_a_limit_overrules`). Announcing it at all times was tried first, and broke P13:
a node that was cut off before the first limit kept its gateway at 100% (`has_missed_the_first_limit`). A node therefore announces 1 only while it follows a leader.

**Open.** A node that follows no leader, and knows no limit, overrules no lying partner (`without_a_limit_or_a_leader`, an expected failure). The gateway gets the same messages as from an honest partner, so this needs the signed value below.

**Also open.** A cloud node that had caught up, and was then cut off, overrules an honest partner (`overrules_no_honest_partner`, an expected failure). The fault model had excused that, but
[its argument failed a review](../review-of-changed-tests.md#arguments-that-no-fix-exists): a partner could forward a value that a cloud node has signed. That was not built.

**Cost.** One message of about 12 bytes per session and change. A lying gateway can throttle a partner that reaches no cloud node, until it reaches one.

**Test.** `tests/gateway/test_peer_duty_cycles.py`.
