# A take-over barred the next one from the same source

Kind: other promise. State: partly fixed.

**Found by** an independent tester (a model), on real nodes, in two forms.

**How it showed.** Each later `restore --take-over` said that the archive had moved.

- A successor was given an archive of its own, and never ran. The old archive named the new one, and the new one had no log.
- A successor was restored from a mirror, and went on in the real archive. When that was lost, the mirror was up to date, but named the lost place.

**Cause.** A take-over [marks each other place that it has read](take-over-ignores-the-parents-archive.md) as left, just as a move does. But a move takes the history along, and a take-over does not.

**Fix.** A source that only a successor has left can be restored from, to an ID or a time. The take-over is then recorded in the place that the source leads to, so that the earlier successor stops. And if the archive stays at the parent's URL, a copy gets the record of the take-over, but no mark.

**Not chosen.** Ignoring such a mark everywhere would let a late `archive take-over` pass over a successor that runs. Dropping it once the place has the successor's history would also drop the mark of a move by release 0.3.0, which has the same form.

**Test.** `RestoreSuccessionTest.aSuccessorThatNeverRanInItsOwnArchiveBarsNoLaterTakeOver` and `aMirrorThatWasRestoredFromCanBeTakenOverLater`.

**What is left.** The place that was left cannot be the new cluster's own archive, and the earlier successor's archive must be in reach. Otherwise restore without `--take-over` into a new archive, and run `archive take-over` afterwards.
No fix was tried for an archive that is lost (`RestoreSuccessionTest.norDoesOneWhoseArchiveIsLost`, which is expected to fail), and the refusal names that way out.

**Cost.** A copy that is no longer kept up to date does not name the place where the successor went on. A restore to its end is still refused, and says that later commits may be elsewhere.
