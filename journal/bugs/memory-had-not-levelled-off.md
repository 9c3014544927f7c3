# A node's memory rose by 13% in 30 minutes, and had not levelled off

Kind: crash or hang. State: not shown either way.

**Found by** the project's own [long run](../long-runs.md#thirty-minutes) of release 0.1.0. A review added, by reasoning, that at the design size the filters outgrow their cache.

**Cause.** Not established. That run ended under its heap plus its budget, so caches may still have been filling.

**What I ran.** [Twenty minutes of cold rewrites](cold-rewrites-fall-behind.md), with a heap of 512 MiB and a budget of 64 MiB. A quarter of an hour later, amid a digest, the three nodes had 1,130 to 1,150 MiB resident, which was also their peak.
That is within the manual's bound of 3 GiB more. I stopped the run before it printed its figures over time, so it does not show whether memory had levelled off.

Filters are paged through the block cache, so by reading, outgrowing it costs reads and no memory. The design size has not been run.

**Fix.** None. [Two queues](queues-without-a-bound.md) got a bound, but neither grows in a steady run.

**Test.** None. `bench aging` reports `rss_ratio` over an hour.
