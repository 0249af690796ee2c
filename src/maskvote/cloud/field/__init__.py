"""Labels, alarms, statuses and the operating point in the cloud (docs/field.md)."""
