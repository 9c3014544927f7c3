# A node's start, and a command's

**Decided:** Java's ahead-of-time caches, made on each machine in the background at first use. Libraries load in parallel, and the heap is claimed after the start.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

A node of 0.1.0 answered 5 to 7 s after its start, and `tidemark get` took about fifty times as long as
a bare Java. Nearly all of it was one thread loading classes and running them in the interpreter. A
profile of a start, on a busy machine and so only a hint:

| Part | Seconds | Now |
| --- | --- | --- |
| Claiming and touching 3 GiB of heap | 1.9 | A niced thread does it once the node listens |
| Reading the options of 30 verbs | 0.5 | Only the named verb's are read |
| Armeria's gRPC builder, which generates JSON code that we never use | 0.4 | On a thread of its own |
| TLS; a third of it checked the signature of Bouncy Castle's jar | 0.5 | Its classes ship unsigned, which also lets them be cached. OpenSSL loads on its own thread |
| Unpacking RocksDB | 0.2 | On its own thread |

## Where a cache comes from

| Option | Why or why not |
| --- | --- |
| Made by the build | It fits only the very Java that made it, and would double the archive |
| `AutoCreateSharedArchive` | Two flags and no script. But it is written at exit, which a killed node never reaches, and holds only what the first command happened to load, even if that was `--help` |
| A step of the install | Whoever skips it gets the slow start for good |
| **A training run in the background** | The same cache everywhere. It costs half a minute of niced CPU, once, and a node's first start is without it |

The cache holds no method profiles. They would be those of three idle nodes in one process, and the
compiler would trust them.

## Measured

Seconds from the launcher's start until `/livez` answers, on an idle node with little data.

| Machine | 0.1.0 | Now, without the cache | With it |
| --- | --- | --- | --- |
| 4 cores, before the last two steps below | 7.0 to 8.0 | 4.2 | 2.2 to 2.6 |
| 32 quiet cores | | 2.5 | 1.85 to 1.88 |

The last two steps began to load libraries before the arguments are read, and moved the start of 50
pool threads off the main one. On the 32 cores, `tidemark get` took 0.74 to 1.2 s with a median of 0.82,
and `java -version` 0.045 to 0.089 with a median of 0.074. A sixth of a command's time had gone on stretching
the empty password of a key store in memory. What is left is flat: picocli, Jackson, TLS and gRPC,
each in the interpreter.

A node that is restarted at 90,000 writes a second answered after 3 s, and had caught up after 9 to 11 s.

## Wrong guesses

- **"A niced training disturbs nothing."** Virtual cores share real ones, and it spoiled the first minute of
  benchmarks on fresh machines. It now runs without the optimising compiler. Set `TIDEMARK_CACHE=off` for
  such a run, or let the training end first.
- **"The cache alone will do."** On a machine with a load of 40 it gained nothing that showed. Picocli and Byte
  Buddy are built for Java 5, whose classes cannot be cached, and signed jars are skipped too.
- **"Without `AlwaysPreTouch` the heap costs nothing."** ZGC allocates the whole initial heap in shared memory
  either way.

## Details moved from the manual

These held at 0.5.0, when the manual was shortened to what a user acts on.

From [operations.md](../docs/operations.md), "Install":

- The *start caches* (150 MB) let nodes and commands start sooner. The launcher makes them after each install or change of Java, by running a small cluster on loopback for about half a minute, in the background. It makes none on a machine with under 4 GiB.
