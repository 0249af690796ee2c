# Stamped clips were dated days early in an LXC container

**Symptom.** Each stamped clip was dated earlier by the time between the host's boot and the container's start, so alarms began on the wrong day, and clips could get other days' labels.

**Cause.** The recorder stamps with `/proc/uptime`, which lxcfs counts from the container's start. The sensor subtracted that from `CLOCK_BOOTTIME`, which counts from the host's boot.

**Fix.** The sensor reads `/proc/uptime` too. A stamp that is later than that uptime still counts by `CLOCK_BOOTTIME`.

**Test.** `test_a_stamp_counts_from_the_uptime_of_the_container`.
