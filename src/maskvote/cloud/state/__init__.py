"""The replicated state: its parts, the records of entries, the schemas of commands, and their migrations."""
