"""The simulated radio between sensors and the real gateways. docs/simulation.md states the model."""
