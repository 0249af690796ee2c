"""A minimal sensor on the aiocoap library, written from docs/reference/protocol.md."""

import hashlib
import json
import os
import struct

import aiocoap
from aiocoap.oscore import FilesystemSecurityContext
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

from maskvote.protocol.mask_codec import decode_levels


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def read_varint(data):
    if data[0] < 128:
        return data[0], data[1:]
    high, rest = read_varint(data[1:])
    return high << 7 | data[0] & 127, rest


async def fetch_and_vote(
    uri, gateway_index, sensor_index, secret, cluster_id, cloud_keys, base_levels, vote, empty_directory
):
    """For a sensor that holds version 0, votes on all layers and is due nothing but a version."""
    client = await aiocoap.Context.create_client_context(transports=["oscore", "simple6"])
    sensor_id = sensor_index.to_bytes((sensor_index.bit_length() + 7) // 8 or 1)
    hello = await client.request(
        aiocoap.Message(code=aiocoap.POST, uri=f"{uri}/v2", payload=sensor_id)
    ).response
    nonce, limit, generation = hello.payload[:8], hello.payload[8:10], read_varint(hello.payload[10:])[0]

    info = b"maskvote pair 1" + struct.pack(">II", gateway_index, generation)
    settings = {
        "secret_hex": HKDFExpand(SHA256(), 16, info).derive(secret).hex(),
        "salt_ascii": "maskvote 2",
        "id-context_hex": (nonce + os.urandom(8) + limit).hex(),
        "sender-id_hex": sensor_id.hex(),
        "recipient-id_hex": "",
    }
    (empty_directory / "settings.json").write_text(json.dumps(settings))
    client.client_credentials[f"{uri}/*"] = FilesystemSecurityContext(str(empty_directory))
    reply = await client.request(aiocoap.Message(code=aiocoap.FETCH, uri=f"{uri}/")).response

    section_header, data = read_varint(reply.payload[8:])
    data = data[: section_header // 8]  # Further sections may follow the version.
    flags, signatures, data = data[0], (data[1:65], data[65:129]), data[129:]
    number, data = read_varint(data)
    epoch, data = read_varint(data)
    deadline_s, data = read_varint(data)
    step, data = read_varint(data)
    sleep_field, data = read_varint(data)
    levels = decode_levels(data[2:], base_levels, len(base_levels))
    digest = hashlib.sha256(struct.pack(">I", step) + data[:2] + bytes([flags >> 2 & 2]) + levels).digest()
    content = b"maskvote version 1" + cluster_id + struct.pack(">IIQ", number, epoch, deadline_s) + digest
    content += struct.pack(">IB", *divmod(sleep_field, 2)) if sleep_field else b""
    signers = [index for index in range(3) if index != flags & 3]
    for signer, signature in zip(signers, signatures, strict=True):
        Ed25519PublicKey.from_public_bytes(cloud_keys[signer]).verify(signature, content)

    payload = encode_varint(number + 1) + encode_varint(epoch) + digest[:2] + vote
    request = aiocoap.Message(code=aiocoap.PUT, uri=f"{uri}/", payload=payload)
    # Blocks go inside the protection, and leave 56 bytes for the CoAP and OSCORE headers.
    request.remote = reply.remote
    request.remote.maximum_block_size_exp = min(6, (int.from_bytes(limit) - 56).bit_length() - 5)
    reply = await client.request(request).response
    await client.shutdown()
    return levels, reply.code
