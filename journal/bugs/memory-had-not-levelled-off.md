# A node's memory rose by 13% in 30 minutes, and had not levelled off

Kind: crash or hang. State: not seen in two hours of light load.

**Found by** the project's own [long run](../long-runs.md#thirty-minutes) of release 0.1.0. A review added, by reasoning, that at the design size the filters outgrow their cache.

**Cause.** Not established. That run ended under its heap plus its budget, so caches may still have been filling.

**What I ran.** [Twenty minutes of cold rewrites](cold-rewrites-fall-behind.md), with a heap of 512 MiB and a budget of 64 MiB. A quarter of an hour later, amid a digest, the three nodes had 1,130 to 1,150 MiB resident, which was also their peak.
That is within the manual's bound of 3 GiB more. I stopped the run before it printed its figures over time, so it does not show whether memory had levelled off.

Filters are paged through the block cache, so by reading, outgrowing it costs reads and no memory. The design size has not been run.

**Two hours at d4b21cb0.** `bench aging --full --rate 800 --seconds 7200 --seed 4100` ran on three voters with 200,000 accounts, heaps of 512 MiB and budgets of 128 MiB. It had an archive, every bank's events, and retentions of ten minutes.
For most of it two auditors each held a pin for about 16 minutes at a time, and all 74 scans of the balances equalled the first at their pin. The run had no violation. The leader changed three times near minute 65, when other work had exhausted the machine's memory.

| Minute | 4 | 20 | 40 | 60 | 80 | 100 | 120 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Largest resident size, MB | 1,229 | 1,328 | 1,373 | 1,371 | 1,432 | 1,430 | 1,435 |
| Open files | 427 | 503 | 611 | 719 | 808 | 854 | 964 |

Memory was flat from minute 30, but for one step after those elections. Open files still rose. At minute 77, 417 of them were small files of large values, of which each flush adds one.
`Reclaimer` joins those only beyond 1,000, which the run did not reach, so that bound was read and not seen. Each node also gained 13 to 27 threads from the elections on, which I did not trace.
The rate was a fiftieth of the brief's, and the later changes to the engine were not in this build.

**Open files are bounded.** I made 1,100 flushes of one large value each, with rising and with scattered keys. Both times the engine joined the files to under 1,000, so the rise was the way to that bound and no leak. The manual now states the bound.
Memory under heavy load for hours was never measured and never seen to pass its limit, so it is listed with what was [never run](../../docs/performance.md#never-run), and no longer as a bug.

**Fix.** None. [Two queues](queues-without-a-bound.md) got a bound, but neither grows in a steady run.

**Test.** `OpenFilesTest`. `bench aging` reports `rss_ratio` over an hour.
