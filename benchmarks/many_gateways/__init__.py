"""The benchmark of a cluster with thousands of gateways."""
