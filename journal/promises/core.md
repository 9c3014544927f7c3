# Promises about the core in 0.2.0

- C1. A write counts as Committed only once a majority of confirmed voters has synced an entry of the leader's term at or after it. [consensus]
- C2. A vote that a slow disk sends late still counts, so slow syncs do not prevent an election. [consensus]
- C3. A follower that is behind gets what is newly written plus 32 MiB a second, and at least 96. [consensus]
- C4. A late or lost entry goes again by another path, and all that has not arrived is sent afresh after 1, 2, 4 and 8 s. [consensus]
- C5. Heartbeats and votes never queue behind entries. [consensus]
- C6. A leader has no lease, and says Pending of nothing, until its term's first entry is committed. [consensus]
- C7. A leader issues no more IDs once an entry has waited 5 s, and steps down once one has waited 20 s. [consensus]
- C8. Leadership goes only to a node that has applied the log, is not stopping, and has not just caught up on heavy traffic. [CHANGELOG]
- C9. A leader that gets SIGTERM first hands over. [operations]
- C10. A lost leader stops commits for a third of a second. [README]
- C11. Followers carry their writes over a change of leader. [CHANGELOG]
- C12. A node that is stuck or out of touch with a majority ends writes after 1.5 s: `UNAVAILABLE` if never offered, otherwise `UNKNOWN`. Its feeds end after 2 to 4 s. [limits]
- C13. A refusal that is not to be retried, `CONFLICT` included, is sent only once the state that it rests on is Committed. [transactions]
- C14. A resend never takes effect twice, however late; an undated request ID is kept for good. [guarantees]
- C15. Expiry goes by a time that a majority of wall clocks support, so one wrong clock changes nothing. [guarantees]
- C16. A capture that gets its ID after the hold's expiry is declined; a call runs again if a deadline that it tested passes before its ID. [ledger; transactions]
- C17. A look-up of a request is linearizable and runs nothing. After `"cancelled": true` every later attempt is declined. [api]
- C18. A gRPC connection's current read fails once with `ROLLED_BACK` after its own write became Invalid, as over HTTPS. [CHANGELOG]
- C19. A node says Committed only once its own reads show the write. [cli]
- C20. A follower with a stalled disk shows no new data under old grants or revocations. [CHANGELOG]
- C21. No request can stall the cluster, and a slowdown ends when its cause does. [guarantees]
- C22. An unconfirmed node does not vote, stand, serve, or count toward a commit or a lease. [consensus]
- C23. A machine whose member has run elsewhere meanwhile becomes unconfirmed, whatever its witness says. [consensus]
- C24. A node that hears that it once held more commits than it does becomes unconfirmed. [consensus]
- C25. With empty or damaged disks on a majority the cluster waits for an operator, and `status` says so. [guarantees; operations]
- C26. A cluster is founded once: a permit is spent when its node is first confirmed, and expires after 14 days. [consensus]
- C27. Nodes restored at different points ignore each other. [consensus]
- C28. `recover` changes nothing unless all named voters reach each other and none has the caller as revoked; it is called off if one restarts or a missing member returns. [operations]
- C29. After `recover` the term jumps by 1,000 and IDs in the gap answer `LOST`; a member that returns with a lost commit needs an empty folder. [consensus]
- C30. Only a member's present generation counts: a replaced machine never counts again. [consensus; CHANGELOG]
- C31. A replacement votes only once it has caught up; `replace` refuses a node that still answers. [operations]
- C32. Members are added, promoted, removed and replaced one at a time, up to 31; each change needs a majority, can be repeated, and needs no restart. [README; operations]
- C33. A non-voter holds all the data and serves clients, and no commit waits for it. [operations]
- C34. `member promote` fails until the node has caught up. [operations]
- C35. `member remove` moves leadership away first, revokes the node's certificates, refuses if too few voters would work, and warns if fewer failures can be survived. [operations]
- C36. A machine that lost only its disk just starts with an empty folder; an old or damaged folder is safe too. [operations; runbooks]
- C37. While a member answers at its address, any other process with its certificate is refused, and logged. [formats; CHANGELOG]
- C38. A node that has counted does not start without its `members` file until the log lists the members. [formats]
- C39. A node mends a bad checksum, a missing file or an unreadable sector by itself, and gives up nothing before a peer's state, or its own log, has matched its checksums. [operations]
- C40. A node whose state cannot be opened rebuilds it from its log or fetches one, and meanwhile votes but serves nothing; `status` names it. [operations]
- C41. Members keep the log that the receiver of a checkpoint will need for ten minutes; after a longer pause it keeps the files that two checkpoints share. [formats]
- C42. A node without room for a checkpoint deletes its own state only once it has checked the copy and all other members are up. [formats]
- C43. A pin outlasts the install of a checkpoint, and keeps the log after it for a feed. [CHANGELOG]
- C44. A node that is started on a full disk, or exhausts a quota, waits for room and resumes by itself. [runbooks]
- C45. `status` names a node whose disk has stalled, and does not count it. [CHANGELOG]
- C46. A backup holds all that was Committed before it began. [guarantees]
- C47. The feed gives each transaction's time, procedure, caller, request ID and outcome, with declines and cancellations, and a page at least every 3 s. [api]
- C48. Two nodes use the newest protocol that both speak; one of 0.1.0 is refused, and the new node says so. [formats; CHANGELOG]
- C49. A log collector that hangs does not stop a node. [CHANGELOG]
