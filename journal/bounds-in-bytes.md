# Bounds in bytes

**Decided:** A step, queue or cache that holds things whose size a user chooses is bounded by their bytes.
**Still holds:** Yes.

## The problem

A new replica [ran out of heap](bugs/index-rebuild-fills-the-heap.md) in a step that was bounded by a count of transactions. One transaction may have one row of 60 bytes, or 50,000 rows, or 8 MiB.
