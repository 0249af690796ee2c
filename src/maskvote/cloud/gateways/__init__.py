"""Sessions with the gateways, and what the cloud certifies and sends to them."""
