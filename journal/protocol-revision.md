# One revision of the sensor protocol

Six features need the radio link: review rounds, reports, broadcast, firmware with a small buffer, device health, and changing the model or root key.
Firmware is replaced by a site visit, so all six were laid out together (`docs/reference/protocol.md`). One constraint shaped the rest: a client of 0.3.0 that only fetches
and votes must keep working. Byte counts below are computed from the layouts.

## More section kinds

A section's header has three bits for its kind, and all eight values were taken. The decoder refused any other.

| Option | Cost | Result |
|---|---|---|
| A new format under `/v3` | Two servers in the gateway, or no old clients | Rejected |
| A wider kind field | Old clients misread every section | Rejected |
| Reuse the kinds of labels, rule and receipt, one as an escape | 1 byte per rare section | A sensor of 0.3.0 would read a new section as an alarm receipt, if a gateway ever sent it one |
| **A zero byte adds 8 to the later kinds** | 1 byte per reply with any of kinds 8 to 15 | Chosen. It is an empty key set, which never occurred, and it has no upper limit |

Requests have the same sections, behind flag 0x2000. The flag holds for the session, so an idle poll is as long as before. Bytes after the fields of a request without
it are ignored, which is all that remains of the status: a sensor of 0.3.0 still votes, and is listed as delivering no scores.

## The round's kind

| Option | Result |
|---|---|
| A bit under the version's signature | An old client's check fails in every review round. It neither votes nor abstains, so a fleet of them stalls the round |
| **An unsigned section** | Chosen. A gateway that lies about the kind gains nothing, since it can forge its districts' votes. The teacher is signed, because a crafted one could probe a sensor's clips |

The model ID is different: a client must not use a mask with the wrong network. It is therefore signed, and omitted for the first model, whose signatures stay as they are.

## Reports

The allowance is 0.03 s a day, or 75 bytes, for both gateways.

| Option | Bytes a day | Result |
|---|---|---|
| An exchange of their own | 360 for headers and listening alone | Rejected |
| In existing fetches, with stamps in seconds and a 4-byte journal ID | About 94 | Over the allowance |
| **In existing fetches, with minutes, offsets, a 3-byte ID, and the release taken from the fetch** | About 75 | Chosen |

A gateway that refuses the fetch must still take its report, so 4.06 and 5.03 carry the receipt.

The first design put the time token in the session's challenge. Old clients refuse a longer challenge, and a sensor that boots for each of 22 daily wakes would pay 88 bytes a day.
It is also unnecessary: a batch's lower bound comes from the boot in which it *starts*, so a token from that boot's reply, repeated later with its stamp, gives the same bound.

## What stayed

The gateway's monotonic clock and its usage figure serve only the airtime ledger, and date nothing. They stay as long as that ledger does. The cloud's wall time is no longer sent.

## Reserved layouts

This revision reserved sections for a schedule's start, a second model and a new root key. No program sent them, and [the next revision](protocol-revision-3.md) has replaced their layouts.
