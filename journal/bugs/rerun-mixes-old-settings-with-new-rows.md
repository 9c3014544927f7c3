# A call that ran again saw half of another transaction, and was refused for it

Kind: wrong answer. State: fixed.

**Found by** an independent tester (a model), on real nodes with no fault.

**How it showed.** One procedure wrote a setting and a busy row together. Another, which throws if the two disagree, was refused 38 and 56 times in runs of 20 s.

**Cause.** Calls that lost a race run again in a row, and each sees the predicted writes of those before it. But settings came from the snapshot. The sequencer caught that for results and declines, and did not check the settings of a run that threw.

**Fix.** A row ends with the call that writes a setting, so no run sees such a mixture, of the catalog either. The calls behind it would have had to run again anyway. Only checking refusals was rejected, as the procedure would still have run on a state that never existed.

Two more refusals could rest on a prediction that failed. One had read a setting that an outside write changed meanwhile, so the sequencer now checks the settings of every run that it validates. The other was an add to a predicted value that is no counter, which now depends on that value.

**Tests.** Three cases of `PredictionsTest`, which all failed without the fix.

**Cost.** A refusal in a row may run once more after a setting is written.
