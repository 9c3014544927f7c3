# A seed of the archive's simulation demanded progress after two disks of three were lost

Kind: test. State: fixed.

**Found by** a model that ran `bin/simulate --archive --seed 3189`.

**How it showed.** The nodes waited for an operator, and the seed failed for lack of progress.

**Cause.** Bits had been flipped in two logs, among entries that the states held, so no start had read them. The story then took every state away. A start without a state reads the whole log and cuts it at damage, because nothing else says which entries it still needs. Two of three disks so counted as lost, and waiting was right.

**Fix.** The faults are the same. If most logs are unsound, the story now runs `recover`, and then makes the same checks, which allow no loss.

**A wrong turn.** The first change spared such machines. A reviewer (a model) objected that the case was then not checked at all.
