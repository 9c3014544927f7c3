# `recover --keep` committed another log's entries

Kind: wrong answer, after a second fault. State: fixed. No release had the option.

**Found by** an independent tester (a model), on real nodes.

**How it showed.** `recover` named a `--keep` for the best log. That disk failed too, and a deposed leader's was started. The same command then committed that log's entries in doubt without listing them first, among them one that had been reported Invalid.

**Cause.** The consent counted for any log that ended at a lower ID, also in an earlier term.

**Fix.** It counts only for a log that ends in the same term, and no later. Such a log is a prefix of the one that was listed.

**Test.** `LossyRecoverTest` asks with the end of a later term's log.
