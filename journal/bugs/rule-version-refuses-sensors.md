# The changed aggregation rule made gateways refuse existing sensors

## Found

A script of an independent test of alarms kept one sensor on 0.2.0 as its control. That sensor stopped reporting once the nodes
had the changed rule. No release had this fault.

## Cause

The change raised `RULE_VERSION`, as CONTRIBUTING.md said to. That number is part of the hash that each sensor presents, and that
the C export compiles in, although the sensors' votes had not changed.

## Fix

The number stays 2. The backhaul's protocol revision already keeps old and new nodes apart.

## Test

`test_sensors_and_firmware_of_release_0_2_0_are_still_accepted` in `tests/upgrade/test_files.py`.
