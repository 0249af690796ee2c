# A simulated gateway rejected its standby's radio use, and disconnected

## Found

The study of where the time goes found ``Expected `int` >= 0`` three times in the gateways' logs of one run of `full_size.toml`.

## Cause

A standby reports bytes by their age in minutes. The simulator delivers a resumed sensor's request after later ones, so a gateway's
clock can decrease. Across a minute's boundary the age became -1, which the partner's decoder refuses. A deployed gateway's clock
is monotonic, so only simulated runs were affected.

## Fix

The meter's current minute never decreases (`gateway/radio_meter.py`). Bytes of an earlier time count for the latest minute.

## Test

`test_a_primary_accepts_the_use_of_a_standby_whose_clock_has_decreased` in `tests/gateway/test_radio_meter.py`.
