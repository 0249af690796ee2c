"""The vectors, checked as a firmware author would: from the JSON alone, with other code where it exists."""

import cbor2
import numpy as np
import pytest
from aiocoap import Message
from aiocoap.numbers import Code, OptionNumber
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESCCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF

from maskvote.export.vectors import build_test_vectors
from maskvote.protocol.mask_codec import decode_levels
from maskvote.protocol.sensor_messages import MASTER_SALT
from maskvote.training.vote import decode_votes
from tests.recordings.clip_files import create_model


@pytest.fixture(scope="module")
def vectors():
    return build_test_vectors(create_model())


def parse_hex(text):
    return None if text is None else bytes.fromhex(text)


def test_vectors_are_reproducible(vectors):
    assert build_test_vectors(create_model()) == vectors


def test_generator_is_splitmix64(vectors):
    assert vectors["inference"]["generator"][0]["words"][:2] == ["e220a8397b1dcdaf", "6e789e6aa1b965f4"]


def test_codec_cases_decode_and_malformed_ones_do_not(vectors):
    for case in vectors["mask_codec"]["cases"]:
        levels = parse_hex(case["levels"])
        assert decode_levels(parse_hex(case["encoded"]), parse_hex(case["base"]), len(levels)) == levels
    for case in vectors["mask_codec"]["malformed"]:
        with pytest.raises(ValueError):
            decode_levels(parse_hex(case["encoded"]), None, case["weight_count"])


def test_votes_decode_to_within_1_of_the_expected_vote(vectors):
    settings = create_model().settings
    expected = np.frombuffer(parse_hex(vectors["votes"]["expected_vote_times_64_int8"]), np.int8) / 64
    for case in vectors["votes"]["cases"]:
        payloads = np.frombuffer(parse_hex(case["payload"]), np.uint8)[None]
        decoded = decode_votes(settings, case["round_number"], [case["sensor_index"]], payloads)[0]
        assert np.abs(decoded - expected)[decoded != 0].max() <= 1


def test_certificate_verifies(vectors):
    protocol = vectors["protocol"]
    certificate, key_set = (protocol["certified_version"][name] for name in ("certificate", "key_set"))
    assert len(certificate["signers"]) == 2
    for signer, signature in zip(certificate["signers"], certificate["signatures"], strict=True):
        key = Ed25519PublicKey.from_public_bytes(parse_hex(key_set["public_keys"][signer]))
        key.verify(parse_hex(signature), parse_hex(protocol["signed_content"]))


def decrypt_exchange(protocol, session, exchange):
    """Return the request's and the reply's plaintext, following RFC 8613 sections 3.2 and 5."""

    def derive_bytes(role_id, kind, size_bytes):
        info = cbor2.dumps([role_id, parse_hex(session["id_context"]), 10, kind, size_bytes])
        return HKDF(SHA256(), size_bytes, MASTER_SALT, info).derive(parse_hex(protocol["pair_key"]))

    request, reply = (Message.decode(parse_hex(exchange[name])) for name in ("request", "reply"))
    option = request.opt.get_option(OptionNumber.OSCORE)[0].value
    partial_iv, kid = option[1 : 1 + (option[0] & 7)], protocol["sensor_index"].to_bytes(2)
    padded = bytes([len(kid)]) + kid.rjust(7, b"\0") + partial_iv.rjust(5, b"\0")
    nonce = bytes(a ^ b for a, b in zip(padded, derive_bytes(b"", "IV", 13), strict=True))
    aad = cbor2.dumps(["Encrypt0", b"", cbor2.dumps([1, [10], kid, partial_iv, b""])])
    return [
        AESCCM(derive_bytes(role_id, "Key", 16), 8).decrypt(nonce, message.payload, aad)
        for role_id, message in ((kid, request), (b"", reply))
    ]


def test_sessions_decrypt_and_end_with_a_saved_vote(vectors):
    protocol = vectors["protocol"]
    for session in protocol["sessions"]:
        hello, *exchanges = session["exchanges"]
        assert Message.decode(parse_hex(hello["reply"])).code == Code.CONTENT
        for exchange in exchanges:
            expected = [parse_hex(exchange[name]) for name in ("request_plaintext", "reply_plaintext")]
            assert decrypt_exchange(protocol, session, exchange) == expected
            assert max(len(exchange["request"]), len(exchange["reply"])) <= 2 * session["max_datagram_bytes"]
        assert parse_hex(exchanges[-1]["reply_plaintext"])[0] == Code.CREATED
    assert len(protocol["sessions"][1]["exchanges"]) > len(protocol["sessions"][0]["exchanges"])
