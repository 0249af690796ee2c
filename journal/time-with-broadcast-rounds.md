# Where the time goes with the signal and broadcast rounds

## Question

The wake-up signal, the single wait rule and broadcast rounds were each measured alone, or on small fleets. How long does `scenarios/metro.toml` take with all three, which is the default, and which phase is now the longest?
One run needs about 30 GB and half an hour of a whole machine, so it runs on a separate one with 32 cores.
