"""A pipe network on synthesized audio, to evaluate alarm and dispatch rules (journal/audio-network.md)."""
