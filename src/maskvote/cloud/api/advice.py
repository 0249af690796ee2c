"""What the operator should do about a status reason. docs/operations.md has the procedures."""

import re

OVERDUE_STAGE_ADVICE = (
    "Read the comparison in `maskvote releases show VERSION`. Then `maskvote approve` deploys the staged "
    "release, and `maskvote rollback` to the deployed one stops it."
)

# The first match applies, so causes precede their effects. Followers get the leader's reason only as text.
_ADVICE_BY_PATTERN = {
    r"log has forked": (
        "Old or empty disks have exceeded the log's tolerance. Stop the cloud nodes, and copy their state "
        "directories. Keep the branch of a node whose disk was never lost, even if it is the only one, and "
        "start the others with empty directories. If the log then waits, restore a backup. Repeat the "
        "commands of the other branch."
    ),
    r"incompatible release": (
        "Install this cloud node's release of maskvote on the refused nodes, and restart them. They keep "
        "their state. `maskvote upgrade status` lists each node's release."
    ),
    r"hold no log": "Both commands need the authority directory, and all three cloud nodes.",
    r"cloud nodes answered|second cloud node": (
        "Start a second cloud node, even with an empty disk, or repair the network between the cloud nodes."
    ),
    r"have kept their disks": (
        "Start the third cloud node, even with an empty disk, or the unavailable gateways. If that cloud "
        "node is permanently lost, run `maskvote nodes override-quorum` with its name."
    ),
    r"no reachable cloud node": (
        "Start the missing cloud node. If all three cloud disks are lost, run "
        "`maskvote restore FILE --after-disk-loss`."
    ),
    r"gateways answered": (
        "Restart the unavailable gateways, or repair their backhaul. If they are permanently lost, run "
        "`maskvote nodes override-quorum` with their names."
    ),
    r"gateways reported votes": (
        "The round keeps its votes and retries. Check that the gateways run and that sensors reach them."
    ),
    r"invited sensors answered": (
        "The round keeps its votes and retries. If enrolled sensors are not installed, run "
        "`maskvote sensors revoke` for them."
    ),
    r"no sensor voted": (
        "Check that the sensors have recordings. Without labels, review rounds start by themselves; "
        "`maskvote labels import FILE` adds labels."
    ),
    r"cannot aggregate|release of version \d+ failed": (
        "The leader logs the traceback and retries. If the error persists, try `maskvote rollback VERSION`."
    ),
    r"restored backup's reports": (
        "If no `maskvote restore FILE --after-disk-loss` is running, repeat it. It keeps its progress."
    ),
    r"unavailable: ": (
        "Restart the unavailable nodes, or repair their network. A node with an empty disk catches up by "
        "itself; one that has lost its key needs `maskvote nodes replace`."
    ),
    r"no link between the partners": (
        "Their votes and reports have only one copy. Repair the network between them, or correct an address "
        "with `maskvote nodes replace`."
    ),
    r"expired certificates": (
        "Clients refuse those nodes. Run `maskvote renew BUNDLE --authority DIR` for each, and restart it."
    ),
    r"districts without a gateway": "Give each such district a gateway with `maskvote districts assign`.",
    r"damaged log entries": "They are repaired from another cloud node if one has them. Check that disk.",
    r"cannot be processed": (
        "Their alarms and labels are not updated; those of all other sensors are. This is a bug: report it "
        "with the traceback in the cloud node's log."
    ),
    r"lacks the time zone": (
        "Upgrade the Python package tzdata on every cloud node, or run `maskvote configure --time-zone ZONE`."
    ),
    r"replay their reports": "This ends by itself. Until then `maskvote backup` waits.",
    r"gateways serve version|catching up|elect|recovering|past its deadline": (
        "This normally ends by itself. If it lasts, read the nodes' logs and `maskvote_rejected_total`."
    ),
}


def find_advice(reason: str) -> str:
    return next((advice for pattern, advice in _ADVICE_BY_PATTERN.items() if re.search(pattern, reason)), "")
