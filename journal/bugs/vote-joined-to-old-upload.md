# A vote was joined to an upload of 128 rounds earlier

**Found by** an independent test with its own firmware.

**Symptom.** A valid vote in round 256 got 4.12, after a vote in round 128 in the same session and the loss of the burst's first block.

**Cause.** The gateway keeps the last upload for a retry of its last block. If-Match, which separates two uploads, has only the round's low 7 bits.
The new blocks were thus appended to the old header.

**Fix.** An upload expires once two rounds have ended since its latest block. After one, it still gets 4.12 without being sent again.

**Cost.** A sensor that continues an upload across two versions sends it again before it gets 4.12.

**Test.** `test_vote_is_not_joined_to_the_upload_of_128_rounds_earlier`.
