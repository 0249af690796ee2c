# The hours of `simulate` omitted two phases

**Found by** the study of [where the time goes](../where-the-time-goes.md#what-is-counted-now). This entry was written from the commits 9cbc36d6, c7c23c88 and 577a6320.

| Symptom | Cause | Fix |
|---|---|---|
| `full_size.toml` lacked 1.7 h | The labelled sensors' handshakes and reports preceded time 0 | Hours count from the first datagram |
| Counting them would have added 5.5 h to `metro.toml` | Those reports took a whole boot window, however few sensors had labels | They come at the rate of first contacts |
| No sensor ever listened for a late release | Its computation, 46 to 54 s at full size, took no simulated time | It is charged by a function of the settings, so a seed still gives the same run |

**Cost.** The hours do not compare with those of 0.4.0.

**Tests.** `test_simulate_writes_its_results_and_verify_accepts_them` and `test_no_sensor_gets_the_release_before_its_computation_time_has_passed`. No test asserts the reports' rate.
