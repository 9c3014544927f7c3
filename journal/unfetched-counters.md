# Counters that a run does not fetch

**Decided:** a leader keeps the counters that it wrote in its term, and a run does not fetch those. Counters are not changed in place.
**Still holds:** yes.
**Superseded by:** nothing.

## The problem

Fetching the counters that a run only adds to was 23% of an executor, in `ExecutorBench` on a million accounts. With 27.5% of the writes, that is about 1.05 µs of the busy follower's 30.
