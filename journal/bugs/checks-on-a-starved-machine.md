# Five test classes failed when the full check ran on a starved machine

Kind: test. State: partly fixed.

**Found by** the full check at f571b86, on 32 cores at a load average of 150 to 250. The same commit had passed twice on a quiet machine.

| Test | Cause | Now |
| --- | --- | --- |
| `MigrationTest` of the example | The product: [a slow procedure starves](slow-procedure-starves.md) | See there |
| `OutsideCheckIT`, `clear-errors` | The product: the time that a node was paused counted as its query's | [Fixed](paused-query-is-blamed.md) |
| `OutsideCheckIT`, `cycles` | [The checker](outside-check-blames-an-opening-entry.md) | Fixed |
| `DamagedReplicaIT`, the flipped bit | The test took the repair to begin after it had seen the node healthy. The uptime was 6 s longer than that. Probably the node's own check had met the damage first; its log was not kept | The uptime must be shorter than the time since the log's line on the damage |
| `RetirementIT` | It took period 0 to have rows. It was sealed at 1.1, before the first write, and an empty period matches its hash with no archive | No period from the first row on may be reported |
| `DrillsIT.rollback` | The drill's process carries every link, and stood still: one status call in it took 1.0 s. The leader heard no majority for 600 ms and stepped down, as it must | **Unchanged.** A leader that stops leading has to fail the drill, so it needs a machine that does not stall for that long |

**Cost.** None to the product.
