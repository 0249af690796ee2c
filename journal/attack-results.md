# Attack results
