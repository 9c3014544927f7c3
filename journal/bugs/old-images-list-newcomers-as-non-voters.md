# Old images from between `member add` and `member promote` form a cluster of their own

Kind: loss. State: open.

**Found by** a model that tried to break [the wait for newcomers](outvoted-founders-go-on-alone.md), on real nodes at 8de3a2a.

**How it showed.** Three voters had two non-voters. One voter went off, and images were taken of the other two machines. The non-voters were promoted, and a write was Committed. After a power cut the two came back as their images.
With the third they confirmed each other, and the write's ID was Invalid. When the newcomers returned, they were told to empty their folders, which held the only copies.

**Cause.** A roll call awaits only names that the best log has never listed. It does not await a non-voter, which may have been promoted since.

**Left to try.** Await the non-voters where they could make a majority of a grown list together with the voters that have rebooted. A cluster with one auditor's replica would then not wait.

**Test.** `OutvotedFoundersTest.andIfTheImagesListTheNewcomersAsNonVoters` is a known issue.
