# Where the time goes, on seven machines

## The questions

One 32-core machine cannot hold seven nodes and their drivers at 90,000 transactions a second, nor seven copies of 300 million keys. So only separate machines can answer these:

1. At market close on 300 million keys, how far is a write's wait from its limit, and what are the machines doing meanwhile?
2. Do the rig's gains over release 0.4.0 hold where every packet costs processor time? What ends the rate there?
3. What does a lost leader cost at the peak, and can an empty replica join at that size?

The smallest cluster that answers them has seven nodes of 8 cores, two drivers in the east, one in each other region, and a machine for the archive.
