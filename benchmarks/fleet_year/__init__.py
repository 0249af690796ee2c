"""A year of 20,000 sensors on a pipe grid, and the leaks that crews find by following a list.

    python -m benchmarks.fleet_year prepare DIR                       # two releases and their emulator
    python -m benchmarks.fleet_year measure DIR --seeds 6001 6002 6003 --cases standard hide forge
    python -m benchmarks.fleet_year.speed DIR                         # one night of 1,000,000 sensors

`prepare` needs scikit-learn. The sounds are those of the family `field`, and their rates are assumptions
(journal/fleet-year.md). An emulator of a real release gives the scores, except in the case `audio`.
"""
