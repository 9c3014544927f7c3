# Longer beats on a node that is short of cores

**Decided:** as a node's cores go from 70% to 90% busy, its beat and its proposals stretch by up to a quarter of a commit. A thread that is full leaves each loop a beat of its own.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Half of the client port's time goes by message and by wake-up. In 0.4.0 it dropped [its beat](front-beat.md) once one thread was full, and so was dearest when cores were shortest.
An experiment with all batches 4 ms apart took five cores from 150,000 to 185,000 a second, but raised the median excess from 12 to 22 ms.

## The signal

The rejected ones were reasoned about, and not built.

| Signal | Verdict |
| --- | --- |
| How far the commit's delay exceeds its least | It needs no gauge. But it feeds itself, and one bank's contended keys or a lossy link would slow everybody on an idle node |
| How long writes wait for an executor | A longer beat makes larger batches, which wait longer, so it might never let go |
| How busy the port's thread is | It is 60% busy at a steady 90,000 a second, with half of the cores idle |
| The process's time over its cores | It misses a tunnel or a neighbour on the same cores. Kept only for a container's quota |
| **How busy the cores that the node may use are** | A stretch lowers it, so it lets go by itself |

The stretch is bounded by the commit's time for the sake of callers in a closed loop, whose rate falls with every added wait. Whether writes stream is still judged by the usual period, or a trickle on a crowded machine would get a beat.
