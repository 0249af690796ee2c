"""The leader's work: collecting rounds, proposing entries and computing releases."""
