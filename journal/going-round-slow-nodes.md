# Going round a slow node

**Decided:** a client compares nodes by one measure, the time to commit a write and show it. A leader hands over when its process is kept from running, and not when it is busy.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

On seven machines, a host that withheld three cores of a follower made events 7.5 s late at p99, and a leader in that state kept the lead.
[A starved node on one machine](starved-nodes.md) shows the same. In 0.4.0:

- A feed left its node only if that fell silent, or could not move it at all. A node that was slow but moving kept its feeds.
- A client compared nodes by their use of the processor. A starved node uses little, and so looked the least busy.
- A leader counted as short of a processor if its steps were 60 ms apart. Pauses of 20 ms never showed, and long steps under an overload did.
