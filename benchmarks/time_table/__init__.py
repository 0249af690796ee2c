"""Where the time of a simulated run goes (journal/where-the-time-goes.md)."""
