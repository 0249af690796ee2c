"""Labels, nightly scores, alarms and the operating point, as pure functions."""
