# Packets and queues at the peak

## The questions

At 90,000 a second on seven machines, [the rewritten write path waited longer than release 0.2.0](peak-on-seven-machines.md), and an entry took 60 ms to commit over a link of 20.
One machine cannot hold that load, and has neither real TCP windows nor a cost for each packet. So seven servers and four drivers must answer:

1. Where do those 40 ms go: in the network, in `core`, or in repeats and detours?
2. Which spacing of proposals and entries, and which routes, give the shortest wait there?
3. What then limits the rate, and should proposals have a thread of their own again?
4. Does the peak hold at an MTU of 1,500?
