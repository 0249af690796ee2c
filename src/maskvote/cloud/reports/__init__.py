"""Stores the sensors' reports outside the log, and replicates them by set union (reports.md)."""
