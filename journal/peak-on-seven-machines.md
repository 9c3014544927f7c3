# The rewritten write path on seven machines

## The question

The write path has been rewritten, and each change was timed on one machine. But one 32-core machine cannot hold seven nodes and their
drivers at 90,000 transactions a second. So only seven virtual machines, with drivers on others, can answer these:

1. At that rate, what are the excess p50 and p99 and the processor time, beside those of release 0.2.0?
2. What is the capacity of each?
3. What does a silent leader cost at that rate?
