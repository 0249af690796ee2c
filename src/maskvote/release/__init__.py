"""From a trained version to the mask that sensors detect with."""
