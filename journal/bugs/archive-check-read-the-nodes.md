# `archive check` passed without reading the archive

Kind: wrong answer. State: fixed.

**Found by** a model testing the operator's tools at 9bd4e92.

**How it showed.** With the archive's folder deleted, every period "matches its hash", with exit 0.

**Cause.** The command read the feed, and a feed takes the node's own log where it can: by default the newest 32 GiB.

**Fix.** A feed can ask for the archive alone (`FeedRequest.from_archive`, for admins and auditors), and the command does. Opening one drops the node's cached chunks. Log that is only on its way to the archive is
hurried and waited for, and a hole is `TOO_OLD`. The field is new because nothing else could do: the machine that runs the command need not mount the folder or have the bucket's keys.

**Tests.** `RetirementIT` moves the folder away while the nodes have the whole log. `LostArchiveIT` has a hole.

**Cost.** One field in the contract, and `Admin.archivedFeed`.
