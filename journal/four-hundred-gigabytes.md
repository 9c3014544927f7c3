# 400 GB on one node

## The question

The brief's replica holds 300 million values of 1.3 KB on a machine with 32 GiB. No node had ever held more than a few dozen gigabytes of values. Does one load them, rewrite some, survive a kill, audit at an old pin and digest, and what grows with the size?

The development machine has 128 GiB and is busy with other work, so it would hide a lack of memory and show no time. So this ran on one borrowed machine with 8 cores and 32 GiB.
