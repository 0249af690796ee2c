"""Loads the report path of a large cluster of real processes, and checks it against the clients' record.

    python -m benchmarks.report_storm morning [--sensors 1000000] [--gateways 40] [--reports-per-second 1000]
    python -m benchmarks.report_storm replay [--sensors 1000000] [--gateways 40] [--days 1]
    python -m benchmarks.report_storm restore [--sensors 1000000] [--gateways 40] [--backup-age-days 1]

`--help` after a scenario lists its variants. The nodes are the unchanged programs, whose stores start with
the history that valid reports would have left. The exit status is 1 if a check or a limit fails.
"""
