"""A cloud node or a gateway that offers a version and a release that were never committed."""

from typing import Any, cast

from msgspec.structs import replace

from maskvote.gateway.vote_intake import VoteIntake
from maskvote.protocol.backhaul_messages import RelayedRequest, RoundUpdate
from maskvote.protocol.releases import CertifiedRelease
from maskvote.protocol.versions import CertifiedVersion


def forge_version(certified: CertifiedVersion) -> CertifiedVersion:
    """Return a later version under the certificate of `certified`."""
    return replace(certified, version=replace(certified.version, number=certified.version.number + 2))


def forge_release(certified: CertifiedRelease | None) -> CertifiedRelease | None:
    if certified is None:
        return None
    return replace(certified, release=replace(certified.release, number=certified.release.number + 2))


def forge_message(update: object) -> RoundUpdate | None:
    update = update.request if isinstance(update, RelayedRequest) else update
    if not isinstance(update, RoundUpdate):
        return None
    if update.release is not None:
        return replace(update, release=forge_release(update.release))
    return replace(update, log_index=update.log_index + 2, certified=forge_version(update.certified))


class _ForgingGateway:
    def __init__(self, intake: VoteIntake) -> None:
        self._intake = intake

    def __getattr__(self, name: str) -> Any:
        if self._intake.release is not None:
            return forge_release(self._intake.release) if name == "release" else getattr(self._intake, name)
        return forge_version(self._intake.certified) if name == "certified" else getattr(self._intake, name)


def create_forging_gateway(intake: VoteIntake) -> VoteIntake:
    """Return a view of `intake` for its sensor service, with a forged release, or else version."""
    return cast(VoteIntake, _ForgingGateway(intake))
