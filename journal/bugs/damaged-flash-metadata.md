# Damaged metadata brings back a C sensor's earlier records

**Found by** an independent test of the sensors, as a lead. It is open.

**Symptom.** After one flipped bit in an earlier commit of a metadata block, a record has the content from before that commit.

**Cause.** littlefs takes the first commit with a wrong checksum for a torn write, and ignores it and all later ones. If that is the block's first commit, it uses the pair's older block.

**Effect.** That of a restored flash: the gateways' usage corrects the ledger after one contact, a reused batch number starts a new journal, and a withdrawn release can score until the next fetch.

**Options,** all reasoned from littlefs's source, and none built:

| Option | Result |
|---|---|
| Discard the records after any wrong checksum | A power cut during a write leaves the same bytes as damage to the last commit, and must lose nothing |
| Look for programmed bytes beyond the largest commit | It misses the last 512 bytes, and a damaged first commit with few successors |
| Write a counter to both directories before each transmission, and compare them at the start | Complete for blocks of up to 4 KiB. It needs three more commits per transmission, which multiplies the wear, and a few hundred bytes of code |
| The same only for the ledger, like the Python sensor's start marker | One more commit per transmission. It would keep the budget, but the other records still go back, and the two hours of silence delay the fetch that corrects them |

**Test.** `test_damaged_metadata_brings_back_no_earlier_content`, an expected failure.
