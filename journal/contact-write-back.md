# Contacts are written in batches

## Problem

Each cloud node wrote 20 GB in one schedule of a million sensors, for 0.3 GB of state. `python -m benchmarks.store_writes` attributes the bytes to the tables of each transaction.
With 40,000 sensors in 10 districts and 12 rounds (seed 701), 4,651 of 4,990 syncs held nothing but contacts, and wrote 688 of 904 MB.
A contact has 16 bytes. Its sync writes the database's first page and a page of the table, 32 kB each, and a checkpoint writes them again.
A deployed fleet is worse off than a simulated one, whose uploads are fuller.

## Options

| Option | |
|---|---|
| Pages of 4 kB | Not built. Existing files keep their size, and the log's parts [sync half as fast](serving-performance.md#earlier-attempts) |
| Append contacts to a journal table | Not built. Each sync would still write two pages |
| Delay the receipt until a later sync | Not built. It would also delay the gateway's next reports |
| Write late, and ask for all contacts after a restart | Not built. That takes a large district over an hour on a slow line |
| **Write late, and let gateways repeat the last two batches** | The receipt names the open batch |

A batch is written after 0.6 ms per sensor of the fleet, so the writes per second have the same limit in any fleet. Rows from a backup, or on a node that is catching up, are written at once.

The same scenario then wrote **260 MB** in 801 syncs, of which 13 MB had only contacts. Other changes to the reports and the schedule came in between. The rest is mostly the sensors' summaries, whose rows are small too.

## What it costs

The first version [raised false alarms](bugs/lost-contacts-raise-silent-alarms.md). A contact that replaces one from over a day ago is therefore written at once, as before.
If all three cloud nodes crash, and a gateway then loses its disk, its sensors' last contacts can be one contact older until their next wake.
