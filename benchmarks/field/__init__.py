"""Labels, alarms and drift over many nights, and at full size (docs/field.md)."""
