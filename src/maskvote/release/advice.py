"""What to tell an operator who has too few trusted clips. `status` imports this without NumPy."""


def describe_missing_clips(missing_counts: tuple[int, int]) -> str:
    """Return the advice for a result of count_missing_clips, or "" if no clip is missing."""
    parts = [
        f"{count} {name}" for count, name in zip(missing_counts, ("no_leak", "leak"), strict=True) if count
    ]
    return f"add {' and '.join(reversed(parts))} clips with `maskvote trusted add`" if parts else ""
