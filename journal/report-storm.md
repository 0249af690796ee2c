# The report path with a million sensors

## Question

Does a morning of 1,000,000 sensors at 1,000 reports a second list its leaks within 10 s, and does a restore of that fleet meet its limits?
Six shared cores cannot run three cloud nodes, twelve workers, 40 gateways and that load, so one idle machine with 32 cores has to answer it.
