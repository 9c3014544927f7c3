# Readers and starts under the simulator

**Decided:** feeds, rights and the rarer facts of a start get two kinds of seed of their own, `--readers` and `--starts`.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

All that decides an answer had moved into the `replica` module so that the simulator could run it, but the simulator ran only 76% of its lines.
It ran no feed, no get from memory, no rule of a table or an index, and no sweep. Several facts of the start decision were constants in it.
And the code that decides what a feed's page holds was still in `server`, tied to thread pools and `System.nanoTime`.

## Options

| Option | Verdict |
| --- | --- |
| Add owners, grants and feeds to the usual seeds | Not built. Every added write deals all seeds anew, and a seed with readers costs several usual ones |
| Drive `CommittedTail` and `Viewer` with a feed loop written for the simulator | Not built. When to forget a grant and where to resume are decided in that loop, so a copy would test itself |
| Move the feeds to `replica.feed` behind `FeedHost`, and give them seeds of their own | Chosen |
| Judge a wrong start by the harm that follows | Not built for these facts. The peers make up for one wrong disk, so harm needs the same accident on a majority |
| Judge the start itself, by what the disk is known to have held | Chosen |

## The judges

The model replays the log's raw writes, and has its own few lines for who may read what.

- **A feed** must give its items in the log's order, each once. One that is shown needs the right at some version from the end of its page to the
  node's watermark, or exactly at the watermark if the feed is behind. One that is left out needs a version since its commit without the right.
  Readers change node at any time, also within a page or a transaction. They have no timeout, so a silent feed fails the seed.
- **A read** needs its right at the watermark and in newer data, and may be `FORBIDDEN` only without the right at the watermark.
  The application switches between two versions with different rules, so that Pending catalogs matter.
- **A start** that leaves the vote intact must hold the last commit that the disk held, and its log must begin at a commit.
  Wrong members, a successor's configuration and a stray founding order must be refused.

## What they found

- [A `CONFLICT` for a key that had not changed](bugs/conflict-without-a-change.md), in one of the first 1,500 seeds. An old judge found it, once there were writes of settings.
- [A feed that lost a row while a grant moved](bugs/feed-mixes-rights-of-two-versions.md), in one of 2,000 seeds, and only after readers began to join late.

Four failures were the judges' own. Before an application is active, its table is a plain one, which only a key's first owner reads.
Two accidents struck a disk that held nothing yet. And a log that has lost its newest segments may end in undone entries beyond the state,
so that the node sets both aside; that is safe, and the judge now allows it.

## Planted bugs

Of the first thirty, twenty-seven were caught within 20 seeds at the first try. The other three showed weak seeds or a weak judge.

| Patch | First seed at first | What was missing | Then |
| --- | --- | --- | --- |
| `replay-remembers-a-grant` | 807 | One read took the whole short log, and few readers were behind. Reads are now often 500 bytes, and readers join late | 12 |
| `feed-shows-stale-entry` | 336 | A disk is stale for milliseconds. A reader now joins a node whose disk lacks the watermark's term | 82 |
| `cut-off-feed-goes-on` | none in 1,040 | After 10 s another rule ends the feed anyway, and the judge waited 30 s. It now waits 8 s | 3 |

Seed 12 was luck. After other changes had dealt the seeds anew, `replay-remembers-a-grant` was first caught by seed 330, and then by seed 1,079.

| Fact of a start | Its planted bug |
| --- | --- |
| Identity, members, incarnation | `start-ignores-identity`, `start-ignores-members`, `start-ignores-incarnation` |
| Founding order | `order-fits-any-disk`, `order-fits-a-used-machine` |
| Witness, logbook, birth mark | `trust-witness`, `start-ignores-logbook`, `start-ignores-damaged-logbook`, `start-ignores-birth-mark` |
| The log's marks, and its vote | `start-ignores-newest-mark`, `start-ignores-cut-mark`, `start-forgets-loss` |
| The ends of log and state | `start-takes-lost-state`, `start-takes-short-log`, `start-takes-unproved-base` |
| The flushed and the installed position | `start-ignores-flushed`, `start-ignores-installed` |

## Coverage

Lines of the `replica` module, by JaCoCo 0.8.14's agent with `includes=io.tidemark.replica.*`. Before is 400 usual seeds and the simulator's tests.
The seeds afterwards are 400 usual ones, 150 of `--readers`, 100 of `--starts` and 50 of `--archive`. The last column adds the scenario tests,
and a second run of the readers once they also judged a backup's version.

| Package | Before | Seeds alone | With scenarios |
| --- | --- | --- | --- |
| `tail` | 0% | 97% | 96% |
| `feed` | not simulated | 93% | 94% |
| `answer` | 54% | 88% | 90% |
| `start` | 81% | 93% | 93% |
| `founding` | 64% | 94% | 94% |
| `time` | 48% | 42% | 92% |
| `lead` | 78% | 79% | 79% |
| The whole module | 76% | 89% | 93% |

`tail` grew between the last two measurements. Of the 128 lines that `lead` misses, 94 are the compiler's warm-up, which decides no answer,
and 21 are in `LargeAnswers`. The majority's clock, seals and daily ticks run only in scenarios.

The usual seeds got no new events. With the agent and the JVM's warm-up, on busy cores, 400 of them took 85 s of processor time, 150 readers 78 s, and 100 starts 27 s.

## What is still outside

- `Reads` and `IndexPage` stay in `server`. The simulator makes the same calls to `ReadRights` and `MemoryReads`, but would not notice if those two left one out.
- The readers' archive is a model that holds every commit. No record table, drop or retirement is fed.
- The notices of lost writes that `PendingWrites` keeps on disk for callers without a session.
