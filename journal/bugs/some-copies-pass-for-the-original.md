# Two kinds of copied folder pass for the original

Kind: loss. State: open.

**Found by** a model that tried to break [the detection of copies](old-disks-on-a-majority.md), on real nodes.

**How it shows.** A running node's folder is copied, eight puts commit, and the machine reboots. The copy is written back in place with `cp -a`. A lone node, or two of three, then serve the old value and
call Committed writes Invalid. A copy that 0.1.0 wrote passes too, even into an emptied folder.

**Cause.** The mark is renewed only at a start, so the copy has the same one, and `cp` keeps the existing file with its time of creation. A folder of 0.1.0 has no mark, and is trusted.

**What a fix needs.** Renewing the mark every few seconds, and at a stop, would narrow the first case to that interval. The second looks just like a first upgrade after a reboot. Neither was tried.

**Test.** None yet.
