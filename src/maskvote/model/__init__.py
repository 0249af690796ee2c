"""Features, scaling, the frozen network, its mask, the model file and evaluation."""
