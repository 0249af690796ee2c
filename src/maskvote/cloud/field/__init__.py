"""What each cloud node derives from the reports: alarms, their rule, and labels (docs/field.md)."""
