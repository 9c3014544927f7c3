# Starving a node on one machine

**Decided:** a local node is starved by a budget of processor time, which signals enforce.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

On seven machines at 90,000 writes a second, a host withheld up to three cores of the leader. It kept the lead, and the excess p99 was 530 ms.
With a follower in that state, events were 7.5 s late at p99. No fault on one machine showed either, so no cure could be tried there.

## The options

Only the last was built. The others were ruled out by reasoning.

| Option | For | Against |
| --- | --- | --- |
| A control group's `cpu.max` | The kernel keeps the account | It takes root or a delegated group, which a demo and most containers lack |
| Fewer cores, or busy neighbours on them | The node sees its threads wait | It goes by whole cores, so a node that uses half a core cannot be given a third of that |
| Freezing the node for two thirds of the time | Simple | A node that uses one core of eight catches up in its third, and has lost no processor time |
| A budget: the node earns time steadily, and is frozen while in debt | Any share, and no privilege | A thread looks every millisecond, and must itself get a core |

The budget is a third of what the node used in the second before. A frozen node goes on once it has earned 20 ms of its share, and can save 40 ms.
A look that comes late lets the node overdraw, and the debt is then paid by a longer freeze. So a busy machine changes the grain, and not the share.

`/proc` counts processor time in hundredths of a second. For a node with a thirtieth of a core, one such step is a freeze of 300 ms, so the process's own clock is read instead.

A frozen node cannot see its lifeline close, and so would outlive a demo that is killed. The signals therefore go through a shell, which thaws the node when its input ends.

## What it does not show

A frozen thread does not wait in the kernel's run queue. So a rule that reads that wait sees nothing, while one that times the node's answers does.
All threads stop together, where a host may withhold only some of the cores.

## The figures of a fault

A write counts for the fault in which it fell due, however late it ends. Counting by the time of the answer would charge a starved node's backlog to the calm that follows.
