"""libcoap's unmodified `coap-client` against a gateway. `.ci/build-coap-client` builds one with OSCORE."""

import asyncio
import os
import shutil
import subprocess

import pytest

from maskvote.protocol import sensor_messages as messages
from maskvote.protocol import updates
from maskvote.protocol.keys import derive_pair_key
from maskvote.protocol.versions import compute_version_hash
from tests.sensor.radio_harness import RadioNetwork, get_secret, serve_udp

PROGRAM = shutil.which("coap-client") or shutil.which("coap-client-openssl")
HAS_OSCORE = PROGRAM and "Have OSCORE" in subprocess.run([PROGRAM], capture_output=True, text=True).stderr
SENSOR_INDEX = 2


class StockClient:
    def __init__(self, directory):
        self._directory, self.port = directory, None

    async def send_request(self, method, payload, path="", is_protected=True):
        """Return the reply's payload, which is empty after an error."""
        request_file, reply_file = self._directory / "request", self._directory / "reply"
        request_file.write_bytes(payload)
        reply_file.write_bytes(b"")
        options = ["-m", method, "-f", request_file, "-o", reply_file, "-B", "3"]
        if is_protected:
            options += ["-E", f"{self._directory}/oscore.conf,{self._directory}/sequence"]
        process = await asyncio.create_subprocess_exec(
            PROGRAM, *options, f"coap://127.0.0.1:{self.port}/{path}"
        )
        await process.wait()
        return reply_file.read_bytes()

    async def open_session(self):
        challenge = messages.decode_challenge(
            await self.send_request("post", bytes([SENSOR_INDEX]), "v2", False)
        )
        id_context = messages.build_id_context(challenge.nonce, os.urandom(8), challenge.max_datagram_bytes)
        pair_key = derive_pair_key(get_secret(SENSOR_INDEX), 0, challenge.generation)
        (self._directory / "sequence").unlink(missing_ok=True)
        (self._directory / "oscore.conf").write_text(
            f'master_secret,hex,"{pair_key.hex()}"\n'
            f'master_salt,ascii,"maskvote 2"\nid_context,hex,"{id_context.hex()}"\n'
            f'sender_id,hex,"{SENSOR_INDEX:02x}"\nrecipient_id,hex,""\n'
        )


@pytest.mark.skipif(not PROGRAM, reason="coap-client is not installed")
def test_a_hello_takes_one_exchange(tmp_path):
    network, client = RadioNetwork(), StockClient(tmp_path)

    async def run_client():
        async with serve_udp(network) as (client.port, _):
            await client.open_session()

    asyncio.run(run_client())
    assert network.gateways[0].host.counters["radio_datagrams"] == 2


@pytest.mark.skipif(not HAS_OSCORE, reason="no coap-client with OSCORE is installed")
def test_coap_client_fetches_and_votes_before_and_after_a_gateway_restart(tmp_path):
    network, client, votes = RadioNetwork(), StockClient(tmp_path), []
    bases = (network.version.publication.levels,) * 2

    async def fetch_and_vote():
        await client.open_session()
        reply = messages.decode_fetch_reply(await client.send_request("fetch", b"\0"))
        section, settings = reply.sections[messages.Section.VERSION], network.parameters.settings
        version = updates.decode_version(section, settings, bases, network.key_set).version
        assert version == network.version
        votes.append(network.create_payload())
        vote = messages.Vote(version.number + 1, compute_version_hash(version)[:2], version.epoch, votes[-1])
        await client.send_request("put", messages.encode_vote_request(vote))

    async def run_client():
        network.run_rounds(8, changed_share=1)  # The update then needs several blocks.
        async with serve_udp(network) as (client.port, _):
            await fetch_and_vote()
        network.run_rounds(1)
        network.start_gateway(0, network.kill_gateway(0))
        async with serve_udp(network) as (client.port, _):
            await client.send_request("fetch", b"\0")
            counters = network.gateways[0].host.counters
            assert 1 <= counters["rejected_unknown_session"] == counters["radio_datagrams"] / 2 <= 2
            await fetch_and_vote()

    asyncio.run(run_client())
    assert [vote["payload"] for vote in network.events["vote_stored"] if not vote["is_copy"]] == votes
