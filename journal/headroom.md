# Sharing a region's clients by headroom

## The questions

One machine cannot hold seven nodes above 90,000 writes a second, and has no limit for each node. So seven 8-core servers and four drivers must answer these:

1. In which stage do the slowest 1% of a market close wait?
2. Which node and which thread limit the rate, and does that change when clients follow each node's headroom?
3. What limits the rate at which a silent leader's backlog is worked off?
