# Some bad settings stopped the start with exit code 1 and no name, so the service kept restarting

Kind: promise. State: fixed.

## Who found it

A model testing the operator's tools at a67a63e. It still showed at 9bd4e92.

## How it showed

A missing certificate or jar, an impossible `data`, one port given twice, and a huge retention.

## The cause

Each failed only where it was first used.

## The fix

Files are checked by name before the start, ports and times when the file is read, and a data folder that cannot be made
is blamed on `data`. A certificate that is out of date still exits with 1, since the clock may be what is wrong.

## The test

`ConfigFileTest.aMistakeIsRefusedByName` failed without the fix.
`SetUpIT.aSettingThatNamesWhatCannotBeHadStopsTheStartByName` has the files.

## What it cost

A retention is at most 100,000 days.
