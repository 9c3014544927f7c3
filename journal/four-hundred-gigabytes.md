# 400 GB on one node

## The question

The brief's replica holds 300 million values of 1.3 KB on a machine with 32 GiB. No node had ever held more than a few dozen gigabytes of values. Does one load them, rewrite some, survive a kill, audit at an old pin and digest, and what grows with the size?

The development machine has 128 GiB and is busy with other work, so it would hide a lack of memory and show no time. So this ran on one borrowed machine with 8 cores and 32 GiB.

## Method

One voter with no archive, default memory, 512 MiB of log and 3 GiB of history, at b60d901d with the packed audit trail. A Java program on the same machine wrote through the client, with TLS.
Keys were 4 bytes. Each value was 1,333 bytes: its key, and one repeated letter. The host withheld an eighth to a third of the time. It is a single run.

| Step | Result |
| --- | --- |
| Load, in key order, eight transactions of 1,000 puts at a time | 2,052 s, or 146,000 values a second. The rate was the same in the first minutes and the last, and after the first minute no transaction took over 0.4 s |
| Rewrite a million scattered values under a pin, 100 at a time | 38 s |
| Kill it, and start it | Ready in 6 s |
| Scan all 300 million at that pin, four ranges at a time | 912 s. Every key was there, with its value from before the rewrite |
| Scan 3 million at the present | Every value was right |
| `compare` | 849 s, or 470 MB a second. The hashing thread took 0.6 cores and the scanners 3.1 |

The node used 10.2 GB of memory at the most that was seen, and logged no warning. Its state took 22 GB in 5,900 files of values and 440 tables, and left 1.4 GB of the disk free. Nothing had to be mended.

## What this does not show

- **Real values do not pack 18 to 1.** These fitted the page cache, so no read waited for the disk. A digest of 400 GB on disk is bound by that disk.
- A load in key order never compacts old data. Scattered keys do, and are untested at this size.
- The rewrite replaced 0.3% of the values, so no space was reclaimed.
