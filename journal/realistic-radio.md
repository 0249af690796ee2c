# Outages with a duration, slow sensors, and a month of radio time

**A question for a separate machine.** How long do a first schedule, a later one and a rollback of `scenarios/metro.toml` take at full size with outages of 190 s, and what does a month cost? Which
random radio settings does the plan accept although they break a promise? One full run needs about 30 GB and hours of processor time.
