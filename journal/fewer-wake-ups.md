# Fewer wake-ups on real machines

## The questions

One 32-core machine has neither the tunnel nor the hosts of seven virtual machines, and there the excess at 90,000 writes a second is four times the rig's. So only separate machines can answer these:

1. Which wake-ups and crossings make up a write's wait, in the client and the driver too? How long does a host keep a waking core waiting?
2. Which changes to how threads and nodes hand work over shorten it, each by itself?
3. How does the result compare with release 0.5.0, in turn on the same machines?
4. What do a silent region, a returning region, an empty replica and a storm on hot keys cost at the brief's rates?

The smallest cluster that answers them has seven nodes of 8 cores, two drivers in the east, and one in each other region.
