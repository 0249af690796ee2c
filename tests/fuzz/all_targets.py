"""Every fuzz target, by name."""

from tests.fuzz import (
    backhaul_targets,
    export_targets,
    field_targets,
    file_targets,
    radio_targets,
    review_targets,
    round_targets,
    signal_targets,
    storage_targets,
)

MODULES = (
    radio_targets,
    backhaul_targets,
    review_targets,
    round_targets,
    signal_targets,
    field_targets,
    file_targets,
    storage_targets,
    export_targets,
)
TARGETS = {name: target for module in MODULES for name, target in module.TARGETS.items()}
