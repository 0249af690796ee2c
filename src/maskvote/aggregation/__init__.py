"""The aggregation rules that gateways and the cloud apply to votes."""
