# The notice of a lost write could come before its Pending reply, or twice

Kind: wrong answer. State: fixed.

**Found by** a model that tried to break [the notice that outlasts a restart](restart-forgets-a-notice.md), on real nodes.

**How it showed.** With writes to `pending-*` hanging, another thread's read used up the notice. The write was then answered Pending, and its writer's next read lacked it in silence. Also, a pool whose
two connections had each lost a write failed two reads, the later ID first.

**Cause.** The ID was owed a notice while its reply still waited for the disk. And a read threw the notice of its first scope, not the earliest.

**Fix.** A held write is on disk, but joins the scopes only as its Pending reply leaves. If it turns Invalid first, the reply says so. A read throws the earliest notice of all its scopes.

**Test.** `PooledWritesTest.theConnectionOfALaterWriteIsToldOnceOfThePoolsFirstLoss`, seen to fail without the fix. `noNoticeOvertakesItsReplyOrFollowsOneThatDoesNotSayPending` was seen to fail when a held write joins the scopes at once.
The tester's scripts now get Invalid, and one error. `CutOffIT.onlyTheNoticeOfALostWriteLetsLaterReadsGoOnWithoutIt` had expected the later ID first. It keeps every assertion, and one of its reads now comes
after the pool's.

**Cost.** None.
