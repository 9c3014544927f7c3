# The tests of a cut-off node raced two leases, and had lost a check

Kind: test. State: fixed.

**Found by** CI, where `CutOffIT.aCutOffNodeShowsARevokedBankNothing` failed once, and by a model that reviewed changed checks. That run's output is gone, so the causes come from reading.

**Causes.** That test took the first 503 for the end of the bank's rights, though a node that has just returned gives one too, and then serves again. It also needed its revocation to meet no election.
Other tests read as a member just after a long cut, or needed Pending replies within the 2 s of a cut-off leader's lease.

**Fix.** The test first sees the bank served. It then waits out the lease and the promised 10 s, and needs that very refusal at once, where it had allowed a minute. Members' other reads are repeated for that
refusal alone. If a cut-off leader does not take the writes, nothing is judged and the test begins again under a new identity.

**The lost check.** adcb981 stopped asking what a connection hears while its pool's notice is outstanding. `onlyTheNoticeOfALostWriteLetsLaterReadsGoOnWithoutIt` now runs in both orders:
that connection is told once, of the pool's first loss, and a new one is then told nothing.

**Cost.** One more cut, about 5 s.
