"""The simulated radio between sensors and the real gateways. simulation.md states the model."""
