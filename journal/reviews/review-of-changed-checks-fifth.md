# Fifth review of the changed checks

Models that had not written the changes read them, from 3093f77 on. No seed changed. Faults were planted in the outside check only; the Java tests were read, not run.

| Check | Verdict and why |
| --- | --- |
| `ArchiveAheadTest`, `AdmissionTest`, `RecordScansTest`, `AccountSheetTest` | Stricter |
| `ClockDriftTest`, `RollTest`, the archive's other tests | As strict |
| The simulator | As strict, with the same random draws |
| `OutvotedFoundersTest` | As strict in effect. A loop over the members did not assert their number, and now does |
| `BackupTest` | As strict: an exact count, less the one row that `compare` now leaves out |
| `ForgottenPaymentsTest` | As strict. The old assertion stays, as a known issue |
| `writes.py`, at 637e386 | Sound. It drops only a false alarm |
| `requests.py` | It was weaker than before f42d47e: a `TOO_OLD` passed if it named no ID, or another request's. f2412bd blames both. One that names an unknown ID still passes after an unanswered attempt, whose result may have been long |
| `requests.py`, at f2412bd | Stricter: it only adds a condition. On three real nodes it blamed none of 18 correct answers |
| The log's tests, at 6ee6948, 348eb3f and 9880474 | None is less strict |
| `ArchiveTest`'s check behind a sync | As strict for a sync. Only `LogArchiveIT` covers how it is wired to the command |
| `LogArchiveIT` | As strict. It has never asserted that a file was damaged |
| `RestoreCheckTest`, `MissingEndTest` | Stricter, and only rearranged |
| The consensus tests, at 5ff2e4a, 78cdd31 and ee895f0 | None is less strict |
| `MosaicTest`, `ResendsTest`, `StuckRerunsTest`, `ContendedUpdatesTest`, at 57d9843 | As strict, with the same assertions and draws |
| `ClusterStatusTest`, `LeftoversIT`, at 57d9843 | Stricter |
| `SetUpIT`, at 42254e0 | As strict. One case made the very slip that is now refused, and gives `--here`; a new one covers the refusal |
| `day.py`, at 19191e6 | As strict. It accepts `overflow` only where its own replay overflows. That branch has no test |
| The simulator, `UnbrokenLogTest`, `ModelStore` and `StatementsTest`, at 2435b1c | As strict, with the same random draws |
| `DeletedLogIT` and `MembersIT`, at d93cfc0 | As strict |
