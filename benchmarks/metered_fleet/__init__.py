"""Runs unchanged Python and C sensors for over an hour, and checks P2, P6, P10, P12 and P13 from outside.

    python -m benchmarks.metered_fleet run OUTPUT_DIRECTORY    # 65 minutes; it then checks the record
    python -m benchmarks.metered_fleet check OUTPUT_DIRECTORY

It needs Linux, CMake, a C compiler, strace and libfaketime. Each node and sensor is a process. A relay meters
every datagram and loses some, and strace meters the time in which a sensor listens to broadcasts.
A flood of hellos keeps one gateway at its duty cycle. The operator retrains, approves staged releases and
rolls back, while nodes and sensors are killed.

Six sensors first record two loud nights on a clock that skips days, with stamped clips. Their third night
falls into the metered time, in which all clocks run normally.
"""
