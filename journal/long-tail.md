# A long tail for the feeds

**Decided:** a span keeps its rows in a few arrays, and makes objects only for the reader who asks. The tail keeps 128 MiB of spans, where it kept 16 spans.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

[On seven machines](where-the-time-goes.md) at 90,000 a second, the feeds of both central nodes fell behind the tail together, and stayed there for 35 s. Events were 2.1 s late at p99.
Meanwhile the threads for [late feeds](late-feeds.md) took 0.5 of a core, against 0.2 for the same feeds when live. In the drill they took up to a whole core, and the collector 0.8 more.

Half of that was reading, expanding and decoding the log. One pass costs about 2 µs a transaction, so they made three or four. The shared spans for late readers hold half a second at that rate, and the feeds were spread over two.

The tail held a third of a second. One write in that run waited for 0.7 s, and a feed that moves to another node arrives later still.

## The options

| Option | Verdict |
| --- | --- |
| More spans as they were | Each row was five objects, and each event a sixth with its message. Two seconds would be over a million objects for every collection to trace |
| Keep the entries off the heap, and decode them again | It spares the disk and Zstandard, which were 33 of the 47 points, but each group of feeds would still decode and route |
| Copy only the selected values into one array | The tail would last 1.7 times as long for the same bytes, at the price of more garbage. Not built |
| **Arrays that point into the entries** | Kept. A feed that is two seconds late costs what a live one does |

I had once rejected a longer tail, because it only moves the cliff. That is so, but the cliff is now beyond an election and the hosts' pauses, and the way back from it is still there.

Only the newest four spans keep their events' JSON for other readers, as that is larger than the rows. Spans with callers and outcomes, which plain feeds want, are still objects, and weigh four times their bytes.

## The gain

With 180 live feeds on one node at 12,000 a second, `feed` and `tail` took 10.7 µs a transaction before and after, in one pair on busy cores. So being live costs no more.

In the second run on seven machines, no node's threads for late feeds reached 2% of a core, and events were 84 ms late at p99, against 2,089. The nodes had more room by then too, so that is not this change's gain alone.
