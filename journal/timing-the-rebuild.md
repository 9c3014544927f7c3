# Timing the rebuilt write path beside release 0.1.0

**Decided:** each step of the rebuild was run on seven separate machines, in turn with release 0.1.0, and mended by what that showed.
**Still holds:** as a record. [Performance](../docs/performance.md) has the last runs, and the method.
**Superseded by:** nothing.

Every figure is one short run. Five sets of machines were used, and they differed by more than most changes did,
so compare only within a row. Pairs are the excess at the median and at p99, in milliseconds.

| Step | Scenario | Then | 0.1.0 | What it showed |
| --- | --- | --- | --- | --- |
| One write path, `c1cdab5` | `market-close` | East waited 65 to 250 ms at the median | 42 ms | Three messages back for each proposal, and unspaced entries. Packets cost more than processor time here |
| Answers ride on watermarks, `c3ac6d2` | `market-close` | 16 / 34 and 21 / 51 | 25 / 100 and 19 / 95 | Level or better |
| Each entry leaves once, `8fba2c2` | `steady` at 90,000 | 26 / 64, and 301 B; with three copies 21 / 56, and 874 B | | The hop through a neighbour costs 4.5 ms, on tunnels that take 2 to 4 |
| The same | 1% loss | 32 / 89 | 56 / 172 | |
| `112bc83` | 120,000 a second | 169 / 5,726 | 54 / 186 | Clients stayed on one weak follower while other nodes had room |
| A backlog overflows to farther followers | The same | 69 / 243 | | |
| Before that | The leader frozen at 90,000 | Longest wait 50 s | 27 s | One follower was left with all of the east's banks. The new leader was idle |
| After it | The same | 4 s; on slower machines 28, and then 13 | 27 s; 18 | |
| `112bc83` | `bulk` | 182,000 a second, and 239,000 once mended | 270,000 | Two equally heavy banks each counted as the other's flood |
| `112bc83` | `kv` at 22,000 | 53 / 128 | 929 / 4,727 | The leader sends 2,750 B in place of 12,050 |

## Long links

`bench far` seemed to get three times worse, and then seventy, as commits landed. Three causes were guessed: the
bound on what a node has on its way to the leader, the budget for repeats, and unbatched flushes. Then release 0.1.0
was run again on the same machines, and gave 73 / 358 where it had given 15 / 84. The machines had changed.
One experiment had been [dropped for that reason](routes.md) by then.

| Machines | With all of the above | 0.1.0, in turn |
| --- | --- | --- |
| First set, degraded | 130 / 486, and 30 MB/s | 73 / 358, and 51 MB/s |
| Second set | 19 / 173, and 53 MB/s | 14 / 53, and 61 MB/s |

So the tail on long links is worse than 0.1.0's, though by less than it seemed. Lifting the budget for repeats gave a
p99 of 85 and 131, batching the flushes 136, and both 147, against 109 to 173 without. None is shown to be the cause.
Run the old release again before believing any regression.

## What only real machines found

- **A client that was idle through a power cut never wrote again.** Nodes lost power one after another, so the last
  ones told their sessions that there was no leader. Then they died without closing anything. The client would write only to a
  node that names a leader, and an idle link sends nothing, so it never learned that its connections were dead. A busy
  client always has a read or a write out, and so does not meet this. While writes wait, such links are now pinged.
- **A storm of contending calls stalls other banks,** which [one machine had hidden](retry-storm.md#what-the-storm-does-to-everybody-else).

## Wrong guesses about the measuring

- Runs seemed to hang in their final check. Only those with a profiler attached to the driver did; why was not traced.
- `FrozenFormatsIT` twice waited in vain for 0.1.0's data to take writes. Its folder has a fixed cluster ID, and so a fixed
  witness, and both times another copy of the test was running on the machine. That would make the disk look old, and
  the node would rightly wait. The nodes' logs were lost, so this is an inference.

## A million seeds, twice

Before the mend of [crawling followers](routes.md) (`e772a0ba`), seeds 10,000,000 to 11,000,019 all passed. After it, at
`ddb17ac6`, seeds 20,000,000 to 20,999,999 gave no wrong answer and two failures of progress, [since mended](long-links.md#starting-over-on-a-slow-link):
20392236 and 20584369. In the first, a leader whose links are throttled commits nothing for 30 s although all
followers answer. The second was not read. The likely cause is the new rule, since starting over on a slow link
queues the same entries again, but that was not shown. The two ranges differ, and so does the proposer's rule for lost races.

## The last runs

At `9f53f23e`, in the order run. [Performance](../docs/performance.md) has the method and the medians.

| Seed of `market-close` | Excess p50 / p99 at 90,000 | 0.1.0 | At 40,000 | 0.1.0 |
| --- | --- | --- | --- | --- |
| 55672 | 25 / 62 | 29 / 69 | 20 / 79 | 17 / 34 |
| 72298 | 22 / 91 | 18 / 47 | 14 / 39 | 11 / 21 |
| 64107 | 32 / 65 | 42 / 106 | 18 / 42 | 20 / 70 |

The aim was 0.6 and 0.8 times 0.1.0's, and the result is level: two pairs better and one worse. The machines move each figure more than the releases do.

One quiet 32-core machine is steadier. There `bench steady` ran seven nodes at 40,000 a second on 100,000 accounts, with ascending request IDs and each
release's own driver, three times in turn, at `b314dbe6`.

| | This release | 0.1.0 |
| --- | --- | --- |
| Excess p50, ms | 9.8, 9.9, 9.5 | 9.6, 9.4, 8.6 |
| Excess p99, ms | 26.3, 18.4, 17.9 | 26.5, 14.7, 13.3 |
| The leader's processor time, µs | 49, 46, 45 | 56, 56, 52 |
| A follower's | 47, 47, 45 | 48, 49, 44 |

So at that rate the tail is about 4 ms longer than 0.1.0's. The proposer's longer wait and the hop through a hub are the likely causes, and were not timed apart.

Aeron Cluster ran twice, on 200,000 accounts. Unpaced, it held 40,000 a second at an excess p99 of 36 to 48 ms, and at 90,000 spent its link on repairs and
waited 4 s. Three of its followers had not caught up when that run was ended. With `PACE_MBS=48` it gave the figures in the manual. That run's own final check was not read.

## A third million

Seeds 50,000,000 to 50,999,999 ran at `9f53f23e`. None gave a wrong answer, and **50659811 fails on progress, which is still open.**
Three followers have lost a hundred entries that have left the leader's memory, and no more writes come. With nothing later to show
them the gap, they are sent one rationed repeat from disk every second or two. Each is progress, so the leader never starts over,
and they are still behind after 30 s. Commits go on meanwhile. The likely mend is to count repeats from disk as copies, as `Inflights` does
those from memory, and to start over for a follower that moves only by repeats even if it holds no later entry.
