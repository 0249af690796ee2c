# A lying gateway could forge labels

## Found

A review of the code. A gateway could relabel every clip of its districts, and the sensors trained on that.
[An earlier entry](../forged-labels.md) has the damage.

## Cause

Only the gateway's key authenticated the label section. The section also carries the cloud's time, which relates clips to ranges, so a
gateway could move true labels onto other clips too.

## Fix

**The ranges.** The leader signs, per sensor, the hash of all ranges in force, with the cursor and its commit index. The sensor applies a delivery to a copy,
and checks the signature against the result. A signature of the state and not of the change also exposes an omitted correction and an added reset,
and survives compaction. The commit index orders signatures, since a restore lowers the cursor. A sensor whose only labels a restore has discarded has no row,
so its gateway requests that signature. A refused section leaves the rest of the reply valid, and sends the next fetch to the other gateway.

**The time.** A sample that changes the sensor's offset makes it query the other gateway in the same wake, and each cross-check asks for the time.
Clips under an offset that has not passed get no imported label. Samples, nights and alarms are as before.

| Option | Result |
|---|---|
| Both gateways must agree on the ranges | Not built. No labels while one is down |
| A signed Merkle root | Not built. One signature per import, but 18 hashes more per delivery |
| Two signatures, as for models | Not built. Cloud nodes do not lie, and it doubles both costs |
| The flag in every fetch | One byte more in each poll, which failed the test of the fixed overhead. It now goes once per session |
| A nonce that the cloud signs with its time | Not built. Each wake with `--once` would wait for the backhaul, and the time is a median of three nodes' clocks |
| The sensor's own clock breaks a tie | Not built. A liar that confirms a wrong sensor clock would win |

## Cost

- Radio: 69 bytes per delivery, 0.028 s. A changed offset costs one handshake and query, so a sensor whose clock is reset at each boot pays that in every wake.
- Cloud: one signature per changed sensor and gateway, and again when a gateway restarts. Labels for all of 200,000 sensors took the leader 43 s of CPU on a loaded
  machine, in steps of 14 ms (27 ms at most), and 96 kB per gateway in place of 17 kB. That was the distributor alone, without sockets.
- While the gateways disagree about the time, a sensor has no imported labels for those clips, even if its own clock is right.
- A sensor of 0.3.0 takes no labels from a gateway of 0.2.0. Firmware that does not ask for signatures works as before, unprotected.

## Open

A gateway that forges the time while the other one is down, or in a district with one gateway, still moves labels, until the other contradicts it.
Refusing that time would stop the labels of every sensor with a wrong clock while one gateway is down. Likewise, a gateway can confirm a wrong
sensor clock until the next cross-check.

## Tests

`tests/sensor/test_forged_labels.py` and `tests/field/test_forged_time.py`, in which `time_forged_while_the_other_gateway_is_down` is expected to fail.
