# A catch-up started a large part again with every entry

**Found by** an independent test at size.

**Symptom.** An empty cloud node that reached only the other follower transferred 290 MB in a minute, and did not get a label table of 17 MB. With
training paused it caught up in 9 s.

**Cause.** The fetcher always asked for the first missing part of the peer's latest entry, and held one partial part. Each round changes a small part
that precedes the labels, which discarded their progress. A node that reaches the leader gets the small parts with each proposal, which hid this.

**Fix.** The partly copied part comes first, as long as the entry names it.

**Cost.** None.

**Test.** `tests/consensus/test_transfer.py`.
