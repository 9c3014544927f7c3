# Tenth review of the changed checks

An independent reviewer (a model) read five changes to tests, none of which it had written. No seed or workload was changed.
Four tests had each lost a check. The commit "Restore four checks that changed tests had lost" adds them again, and all four pass with the product unchanged.
That commit is the reviewer's own. It only adds assertions and cases.

## Weaker, and restored

| Test | What it no longer checked | Now |
| --- | --- | --- |
| `OperatorDayIT`'s test of the examples, at cbfc083f | That an example refuses a bad line unsent, that a line with its amount twice pays nothing, and that a real decline is printed as one. `test_pay.py` has only a made-up decline, whose output it discards, and nothing had any of the three for Node.js | Both examples get a decline, a request ID that is a number, a line that is no JSON, and a repeated amount. The payee's position shows that none paid |
| `LookUpTest.aPaymentOfTheFirstReleaseIsNotSaidToBeAbsent`, at 47f6715c | The look-up now skips its search for rows of 0.1.0 unless the ID precedes the first dated transaction. The test rightly began to run as an earlier release, since its old state could not occur. But it then had no dated transaction at all, so the usual case, a look-up after the upgrade, went unchecked | It asks again after the upgrade, and also about a later ID. With the comparison of IDs taken out of the product, it fails |
| `ReadsTest.aPinIsRenewedThoughTheClientIsFull`, at 93144c38 | It passes over resends of the write that fills the client, which is sound. But each resend began the wait of 20 s anew, so the renewal could have come after that write's timeout of 30 s, when the client was no longer full | The write must still be unfinished at the renewal |
| `ArchiveChainsTest`, at 483593df | The old chain went on requiring that a restore to a given-up ID is refused after later take-overs. The new one forgot those IDs at each take-over | It keeps them while the successor uses the same place. Seeds 0 to 39 pass, and in seeds 20 to 39 such IDs outlast 18 take-overs |

Only the case of `LookUpTest` was tried against a planted fault.

## As strict

| Change | Why |
| --- | --- |
| The examples' other two bad lines | A request ID beyond ASCII and another account's `from` are no longer bad. The ID now travels in the body, and the ledger judges the account. `ManyCallsIT` has both. The rest of the test is stricter: two languages, 6,000 payments, a killed gateway and a second run |
| The two false vouchings that the chains leave out | The old generator had no key rotation, old folder or lost archive, so it made neither. In both, the operator gives `--old-archive-lost`, which says that the old archive's commits are unknown, so the model could only blame a lawful loss |
| The deadline of the drills' digest, at bc8f1e40 | It is 5 minutes for each 20 million accounts or part of them. So it is unchanged up to 20 million, and the defaults are 200,000 and 2 million. Above that it is looser, at 75 minutes for 300 million, but it only tells a hung node from a slow one. A digest that is late or differs still counts |

## Left open

- A refusal advises `--old-archive-lost` for any old archive that cannot be read, also when only the folder's keys are old. It names that cause, but an operator who follows the advice makes the first of the false vouchings, and no chain covers what follows.
- The chains do not check given-up IDs after a take-over into another place.
