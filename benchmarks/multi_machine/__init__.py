"""Runs the production nodes and sensors on separate machines, under faults. See multi-machine.md."""
