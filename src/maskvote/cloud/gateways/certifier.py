"""Collects the two signatures that let a version with its teacher, and a release, leave the cloud."""

from collections.abc import Sequence

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from maskvote.cloud.state.cluster_state import ClusterState
from maskvote.cloud.state.review_state import SHARED_CLIPS_PART
from maskvote.cloud.state.trusted_clips import get_shared_clip_groups
from maskvote.protocol.backhaul_messages import VersionSignature, get_release_key
from maskvote.protocol.entries import decode_record
from maskvote.protocol.keys import CLOUD_NODE_COUNT, get_cloud_name, is_signature_valid
from maskvote.protocol.log_messages import Entry
from maskvote.protocol.releases import CertifiedRelease, Release, get_signed_release_content
from maskvote.protocol.review_messages import (
    CertifiedTeacher,
    SharedClips,
    Teacher,
    get_signed_clips_content,
    get_signed_teacher_content,
)
from maskvote.protocol.versions import (
    CERTIFICATE_SIGNER_COUNT,
    Certificate,
    CertifiedVersion,
    Version,
    get_signed_content,
)
from maskvote.runtime.host import Host


class Certifier:
    """Each node signs the latest version and release that it knows to be committed.

    The certificates are None until two nodes have signed them under the current key set.
    `certified_teacher` belongs to `certified`, and is None in a labelled round.
    """

    def __init__(
        self, host: Host, state: ClusterState, index: int, cluster_id: bytes, signing_key: Ed25519PrivateKey
    ) -> None:
        self._host, self._state, self._index = host, state, index
        self._cluster_id, self._signing_key = cluster_id, signing_key
        self._peers = [get_cloud_name(peer) for peer in range(CLOUD_NODE_COUNT) if peer != index]
        self._version_key = self._release_key = self._staged_key = (-1, -1)  # (number, key generation)
        self._signatures: dict[int, VersionSignature] = {}
        # Of versions that this node had not committed when they arrived. Such a version may never commit.
        self._early_signatures: dict[int, VersionSignature] = {}
        self.certified: CertifiedVersion | None = None
        self.certified_release: CertifiedRelease | None = None
        self.certified_staged: CertifiedRelease | None = None
        self.certified_teacher: CertifiedTeacher | None = None

    def sign_version(self) -> None:
        """Call after each commit; it acts if the version, a release or the key set has changed."""
        version, release, staged = (
            self._state.version,
            self._state.release,
            self._state.releases.staged_release,
        )
        generation = self._state.topology.key_set.generation
        version_key, release_key, staged_key = (
            (item.number if item else 0, generation) for item in (version, release, staged)
        )
        if (version_key, release_key, staged_key) == (self._version_key, self._release_key, self._staged_key):
            return
        if version_key != self._version_key:
            self.certified = None
        if release_key != get_release_key(self.certified_release):
            self.certified_release = None
        if staged_key != get_release_key(self.certified_staged):
            self.certified_staged = None
        self._version_key, self._release_key, self._staged_key = version_key, release_key, staged_key
        self._signatures[self._index] = self._create_signature(version, release, self._state.review.teacher)
        self._host.broadcast(self._peers, self._signatures[self._index])
        self._build_certificates()

    def sign_proposal(self, leader: str, entry: Entry) -> None:
        """Sign a stored proposal for the leader alone, which uses it after the commit."""
        if (
            entry.parent_index == self._state.log.commit_index
            and self._state.log.is_entry_accepted(entry)
            and (record := decode_record(entry.record)).version
        ):
            release, teacher = (
                record.release or self._state.release,
                record.teacher or self._state.review.teacher,
            )
            self._host.send(leader, self._create_signature(record.version, release, teacher))

    def get_shared_clips(self) -> list[SharedClips]:
        """Return the groups of the committed trusted clips, with this node's signature."""
        state, number = self._state, self._state.shared_clips_number

        def sign_group(clips: bytes) -> SharedClips:
            content = get_signed_clips_content(self._cluster_id, number, clips, state.version.model_id)
            return SharedClips(number, clips, self._index, self._signing_key.sign(content))

        return state.compute_cached(
            "signed_clip_groups",
            [SHARED_CLIPS_PART, "trusted"],
            lambda: list(map(sign_group, get_shared_clip_groups(state))),
        )

    def handle_connect(self, peer: str) -> None:
        if self._index in self._signatures:
            self._host.send(peer, self._signatures[self._index])

    def add_signature(self, signer: int, signature: VersionSignature) -> None:
        is_early = signature.version_number > self._state.version.number
        (self._early_signatures if is_early else self._signatures)[signer] = signature
        self._build_certificates()

    def _create_signature(
        self, version: Version, release: Release | None, teacher: Teacher | None
    ) -> VersionSignature:
        sign, cluster_id = self._signing_key.sign, self._cluster_id
        staged = self._state.releases.staged_release
        return VersionSignature(
            version.number,
            self._state.topology.key_set.generation,
            sign(get_signed_content(cluster_id, version)),
            release.number if release else 0,
            sign(get_signed_release_content(cluster_id, release)) if release else b"",
            sign(get_signed_teacher_content(cluster_id, teacher)) if teacher else b"",
            staged.number if staged else 0,
            sign(get_signed_release_content(cluster_id, staged)) if staged else b"",
        )

    def _build_certificates(self) -> None:
        version, release, key_set = self._state.version, self._state.release, self._state.topology.key_set
        received = [*self._signatures.items(), *self._early_signatures.items()]
        if self.certified is None:
            entries = [
                (signer, entry)
                for signer, entry in received
                if (entry.version_number, entry.key_generation) == self._version_key
            ]
            signatures = [(signer, entry.signature) for signer, entry in entries]
            certificate = self._combine_signatures(get_signed_content(self._cluster_id, version), signatures)
            if certificate and self._certify_teacher(entries):
                self.certified = CertifiedVersion(version, certificate, key_set)
                base_hash = self._state.round_key.base_hash
                self._host.record_event(
                    "version_certified", version_number=version.number, version_hash=base_hash
                )
        if self.certified_release is None and release and not self._state.releases.is_deployed_superseded:
            signatures = [
                (signer, entry.release_signature)
                for signer, entry in received
                if (entry.release_number, entry.key_generation) == self._release_key
            ]
            self.certified_release = self._certify_release(release, signatures)
        if self.certified_staged is None and (staged := self._state.releases.staged_release):
            signatures = [
                (signer, entry.staged_signature)
                for signer, entry in received
                if (entry.staged_number, entry.key_generation) == self._staged_key
            ]
            self.certified_staged = self._certify_release(staged, signatures)

    def _certify_release(
        self, release: Release, signatures: Sequence[tuple[int, bytes]]
    ) -> CertifiedRelease | None:
        content = get_signed_release_content(self._cluster_id, release)
        if (certificate := self._combine_signatures(content, signatures)) is None:
            return None
        self._host.record_event("release_certified", release_number=release.number)
        return CertifiedRelease(release, certificate, self._state.topology.key_set)

    def _certify_teacher(self, entries: Sequence[tuple[int, VersionSignature]]) -> bool:
        """Return False if the open round has a teacher that still lacks its certificate."""
        teacher, held = self._state.review.teacher, self.certified_teacher
        if held is not None and (held.teacher, held.certificate.key_generation) == (
            teacher,
            self._version_key[1],
        ):
            return True
        self.certified_teacher = None
        if teacher is None:
            return True
        signatures = [(signer, entry.teacher_signature) for signer, entry in entries]
        if certificate := self._combine_signatures(
            get_signed_teacher_content(self._cluster_id, teacher), signatures
        ):
            self.certified_teacher = CertifiedTeacher(teacher, certificate)
        return certificate is not None

    def _combine_signatures(
        self, content: bytes, signatures: Sequence[tuple[int, bytes]]
    ) -> Certificate | None:
        if len(signatures) < CERTIFICATE_SIGNER_COUNT:
            return None
        key_set = self._state.topology.key_set
        valid = {
            signer: signature
            for signer, signature in signatures
            if is_signature_valid(key_set.public_keys[signer], signature, content)
        }
        if len(valid) < CERTIFICATE_SIGNER_COUNT:
            return None
        signers, selected = zip(*sorted(valid.items())[:CERTIFICATE_SIGNER_COUNT], strict=True)
        return Certificate(key_set.generation, signers, selected)
