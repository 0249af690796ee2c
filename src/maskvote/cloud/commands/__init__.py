"""The effect of each operator command on the replicated state."""
