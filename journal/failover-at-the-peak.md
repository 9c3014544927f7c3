# A change of leader at the peak

## The question

One 32-core machine cannot hold seven nodes at 90,000 writes a second. At 20,000 it can, but the nodes' compilers then take all its spare cores after a fault, so it cannot show what one node's 8 cores would do.
Only seven machines, with drivers on others, can answer these:

1. What do a silent leader, a hand-over, a planned restart and the loss of the largest region cost at that rate?
2. Does compiling every branch shorten those waits there, and what does it cost while nothing fails?
