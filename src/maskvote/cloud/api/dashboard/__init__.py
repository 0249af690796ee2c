"""The dashboard and the static report, rendered from the same templates."""
