"""Local training, the vote codec, the server optimizer, the schedule and cohort selection."""
