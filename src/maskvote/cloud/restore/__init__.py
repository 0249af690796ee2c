"""Starting a log from a backup, and adopting the newer state that the gateways hold."""
