# The forwarder lost and delayed events

**Found by** independent tests of the system's limits, of daily dispatch and of faults that are publicly reported for similar software, and by a design review.

| Symptom | Cause | Fix |
|---|---|---|
| `--skip-history` never delivered a leak that began while it read a long history | Everything up to the last page counted as history | Only events from before the first run do. That time is stored, and converted to the cluster's clock by the new `time_s` of each page |
| With an earlier cluster's `--state-file`, a new leak with the same ID was dropped | The file named no cluster | It stores the cluster's ID, and another cluster refuses it. A file of format 2 is migrated, and takes the ID from its stored events |
| One refused event blocked another alarm's, and nine delayed a leak by 93 s | One backoff served all alarms, and the order by failure count starved those that had failed in an outage | Each alarm has its own retry time. First attempts and retries alternate, and a request that hangs gets another beside it |
| A reply of 102 or 103 before the final status counted as a refusal, and firewalls refused requests without `User-Agent` | `http.client` knows only the interim status 100, and sends no such header | Interim responses are skipped, and the header is sent |
| A full disk gave a traceback and status 70 | `sqlite3.Error` was not caught | Status 4, with the file's name |

Pages are now fetched in a thread, since a cluster that did not answer also held up deliveries for 20 s at a time.

**Two regressions** of the first fix, found by an independent test of it:

- It used aiohttp, which handles interim responses, but refuses an accepted event's reply for a long header, a body after 204 or a wrong length. The event then repeated forever, so the client is `http.client` again.
- After one stall, the overlapping retries kept a webhook with one worker busy with abandoned requests for good. After a timeout that no later request has overtaken, only one retry now runs at a time.
  Limiting first attempts too made each hanging event delay a new alarm by 30 s. They need no limit, since each adds its load only once.
  Taking a slow refusal for the webhook's usual speed delayed other alarms by 100 s, so only an accepted request sets that.

**Rejected.** A fixed number of parallel requests would time out at a slow webhook that serves one at a time, and then repeat events without end.
Stored retry times would cost a synced write per failure, and a restart may as well try each alarm at once.

**Tests.** `tests/dispatch/test_webhook_delivery.py`.
