"""The recorded history of a run, and the checker of the promises.

Each process appends to its own files, after the sync that makes an event true and before any message that
depends on it. For P3, `verify` recomputes each round from the votes that sensors sent. That must give its
version and its learning state bit for bit; `uncompared_rounds` lists those whose state no node recorded. For
P10, a sensor may wait 12 h for the last release, not counting the time from a wake that it missed, or that no
gateway answered, until the next, if that is on time.

On a processor that rounds differently, `verify` says so, and compares each round up to a quarter of one
vote's weight, or 1/5,120 of a round with over 1,280 votes.
"""
