# The outside check blamed the documented answer to a look-up of a long result

Kind: test. State: fixed. The system was right.

**Found by** a run of the outside check for 200 s at 26a20ac, made to find its chance failures before the full check does.

**How it showed.** "look-up: its ID has not expired", for `TOO_OLD`, and "clear-errors" for a cancel's `REQUEST_EXPIRED`. Both were about a `ledger.account` whose details had 4 KB.

**Cause.** [A fix](look-up-calls-an-unkept-result-null.md) made those the answers for a result that is too long to keep, and the manual says so. The checker still expected the bug: a reply with no result.
It takes long details, an inquiry about that account, and a look-up of that inquiry, which came once in the run's 10,000 transactions.

**Fix.** The two errors are allowed only for a request that the replay shows to have had such a result, or if they name an ID that only an inquiry's unanswered attempt can have had. A reply without its result is now blamed.
The end of a run also takes that error as a cancel's last word, where it would have asked until its time ran out.

**Tests.** `test_only_a_long_result_may_be_too_old_to_look_up_or_cancel` and `test_a_look_up_calls_a_long_result_null` fail with the old checker, which also blames the kept record. The new one passes it.

Three more of the first eight such runs failed for this alone, and the new checker passes their records. Two others, with the old checker, failed too, but I deleted their records unread.
With the new one, seven runs in a row passed. A [reviewer](../reviews/review-of-changed-checks-fourth.md) found that any unanswered attempt excused the errors; `test_a_short_result_is_called_too_old_after_an_unanswered_attempt` now plants that.

**Cost.** None to the product.
