# Restoring a backup's reports

0.4.0 read the whole backup into memory, merged its rows, and then ran the restore's ballot, all in one request. Independent tests found three faults in that order: a refused restore had
merged its rows, a successful one left them on one node, and from 50,000 sensors on the request outlasted its timeout on every attempt. That called for another design, and not for three patches.

## The steps

1. The command reads the file once for its checksum, and computes a chain of hashes over its pages.
2. It sends 32 pages at a time. The node validates each row, and stores the pages in a table that nothing reads. Its reply has the chain's hash, from which any later command continues.
3. The ballot runs on any node, with the log alone. Its entry records the pages' hash and the backup's number of sensors. From then on every node's copy is [incomplete](catching-up.md).
4. The node that has those pages merges them in steps of about 20 ms, and stores its position with the rows. The last page has the gateways' cursors. The other nodes pull the rows meanwhile.
5. Once two nodes are complete, the leader commits an entry that clears the hash. Only then does the command succeed.

Steps 4 and 5 need no client. If the pages' only node is lost before step 5, the running command sends them again, or `status` asks for a repeated one.

## Options

| Option | Why not |
|---|---|
| Run all refusals first, then merge before the ballot | Some refusals appear only in the ballot, such as a node that holds a later entry |
| Send the pages only after the commit | A malformed row would be found too late, and an override of lost gateways could not complete the restore |
| Keep the pages in memory until the commit | They have 650 MB at a million sensors, and a crash after the commit would lose them |
| Record the unfinished restore only on the nodes | Three incomplete nodes must wait for the backup in one case, and go on in the other, in which the last complete disk was lost years later. Only the log tells them apart |
| Let empty nodes store the gateways' replay, as before | Each of the backup's records then needs a merge. That took 1.5 ms a record, or 25 minutes for a million |
| Validate by deriving each sensor's alarms | It takes over 1 ms more per record. The decoder and the columns' ranges passed the fuzz test |
| Trust the decoder alone | This was built first. The fuzz test ended the derivation in 14 of 14 seeds, with scores above 255 |

A first version let a repeated command join by sending the same pages' hash. Its own upload then finished the restore before its request arrived, which was refused as needless.
The command now looks for an unfinished restore first, and names its entry.

## Measurements

The clusters ran as processes on 14 cores that other jobs kept busy, at a load average of 45 to 60 on 32 cores. Each sensor had 90 nights, and one in 500 a leak. Each size ran once.

| | 200,000 sensors | 1,000,000 sensors |
|---|---|---|
| Gateways; days of reports in their queues | 10; 2 | 40; 16 |
| The backup's size; its time; the command's peak memory | 155 MB; 4 s; not measured | 769 MB, of which 119 are the log; 23 s; 302 MB |
| `restore --after-disk-loss` with default options, in 0.4.0 | Exit status 3 | Not run |
| The same now; the command's peak memory | 103 s; not measured | 400 s; 573 MB |
| The largest node's peak memory | 408 MB | 1,230 MB |

At a million sensors, a second backup had exactly the rows of the first, and all nodes listed the 2,000 leaks within 2 s of the command's end. That backup took 97 s, since it waited for the copy to the third node.
The queues had no report after the backup's cursors, so this measures no replay. A backup of 0.4.0 has no cursors, and its restore reads the whole queues after step 4.

By the command's progress lines, validation took about 160 s, the merge 125 s and the rest of the copy 90 s. Validation needs about 0.3 ms of processor time per record, in eight workers of low priority.
The rest is bound by the three event loops, which used 152, 77 and 75 s of processor time in all. The goal of 5 minutes was missed on these cores, and no idle ones were measured.
