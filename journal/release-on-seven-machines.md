# Release 0.5.0 on seven machines

## The questions

One 32-core machine cannot hold seven nodes and their drivers at the peak, and has one disk. So only seven machines, with drivers on others, can answer these:

1. One overloaded pair of runs committed 138,000 transactions a second, against 169,000 for 0.4.0. Was that the build or the host, and where does an overloaded node's time go?
2. What are the capacity and the wait at market close, in turn with 0.4.0?
3. What do a silent leader, a silent region and a starved node cost at the peak?
4. Do cold audits finish on separate machines?
5. Does `drill design-size` pass on 300 million keys, and does the archive keep up?
