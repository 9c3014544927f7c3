# A given-up member's address book stopped the recovered cluster

Kind: hang. State: fixed.

**Found by** an independent tester (a model).

**How it showed.** A recovery lost a `replace`. When the member that it had left out returned, the others dialled the address of that `replace`, and nothing committed, even after restarts.

**Cause.** A node keeps the address book with the highest transaction ID that any peer shows it, and did not ask whether that ID was lost.

**Fix.** It refuses a book whose ID its history calls lost, and goes back to the book in its own state if the one that it holds is lost.

**Test.** `AddressBookTest.anEditionThatARecoveryGaveUpIsDroppedForGood`.

**Cost.** None.
