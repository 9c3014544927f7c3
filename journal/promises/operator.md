# Promises about the operator's tools

## Upgrade from 0.1.0
- O1. Stopping all nodes of 0.1.0 and then starting all on 0.2.0 upgrades a cluster; what 0.1.0 stored is read in place, with no migration. [CHANGELOG; formats]
- O2. A new node that meets an old one says so, and they do not talk. [CHANGELOG]
- O3. Between later releases upgrades roll, and can be undone until the last node is upgraded. [operations]
- O4. The first leader after the upgrade writes the voters into the log. [CHANGELOG]
- O5. At the first start an application is unavailable only while its indexes are rebuilt. [CHANGELOG]
- O6. Holds of 0.1.0 lapse by themselves, and both formats of payment rows are read. [CHANGELOG]
- O7. A client transaction first sent to 0.1.0 and resent is `REQUEST_ID_REUSED`; no resend takes effect twice. [CHANGELOG]
- O8. Of 0.1.0's command, only backups and the new payment rows are said not to work against new nodes. [CHANGELOG]
- O9. A backup of 0.1.0 restores; its IDs are then `NOT_FOUND`, and every row has the new cluster's first ID. [backup]

## init, certificates and settings
- O10. `init` refuses a folder with any part of an earlier cluster. [operations]
- O11. A cluster is founded once, within 14 days of `init`; `status` voids the copies of `founding`. [operations]
- O12. `--service-name` stays in later certificates. [operations]
- O13. The authority lasts ten years, certificates one, and nodes' expire two weeks apart. [operations]
- O14. `cert issue` and `rotate` take `--csr`; `cert list` shows every serial number and expiry. [operations]
- O15. `revoke`, `replace` and `member` take `--as`, and work once `admin` is revoked. [operations]
- O16. Relative paths in node.toml count from the file's folder. A new data folder is its owner's only. [operations; CHANGELOG]

## Members and recovery
- O17. Each change of members needs a majority, can be repeated, rewrites the folder's files, and needs no restart. [operations]
- O18. A replaced machine never counts again; the new one votes once it has caught up. [CHANGELOG; operations]
- O19. A non-voter holds all data and serves clients, and no commit waits for it; `promote` fails until it has caught up. [operations]
- O20. `remove` moves leadership away, revokes the node's certificates, refuses if too few voters would work, and warns if fewer failures can be survived. [operations]
- O21. A cluster whose disks are mostly empty or damaged waits for an operator, and `status` says so. [CHANGELOG; operations]
- O22. After `recover`, a write that no named node held answers `LOST`. [operations]
- O23. `recover` changes nothing unless the named nodes all reach each other and none has the caller as revoked; a restart or a returning member calls it off. [operations]
- O24. A process on a copy of a running node's folder is refused and logged. [CHANGELOG]

## Backup and restore
- O25. A backup holds all that was Committed before it began; `--at` works without a majority. [backup]
- O26. The file is named only once read back, never replaces another, is locked against a second command, and can be resumed. [backup]
- O27. `init --from` keeps the authority, the archive's key and, with no regions, the voters and settings. [backup]
- O28. What was revoked stays so after a restore, if the archive has it or it was revoked from the old folder before `init`. [backup]
- O29. The old incarnation's nodes and data folders are refused. [backup]
- O30. IDs up to the restored point keep their status, rows their versions, and resends their first outcome; later IDs are `LOST`. [backup]
- O31. No ID names two transactions across restores, if the machine's clock is right. [backup]
- O32. `--to` takes any ID or time; a time that the clocks later went back past is refused; the default is the end of the newest incarnation. [backup]
- O33. A failed restore can be run again; until it has finished the node does not start. [backup; formats]

## The archive
- O34. It is encrypted, and restores to any ID or time with every machine lost. [archive]
- O35. `archive sync` returns once all that is Committed by then is in it; `archive check` compares each period with its hash. [archive]
- O36. A commit waits at most `delay` to be archived; if the writer stops, the next takes over in 3 s. [archive]
- O37. No node trims log that has not been archived and read back. [archive]
- O38. The retention deletes only behind a copy just read whole, by a time that the clocks have supported for a period. [archive]
- O39. An archive can be added later or moved; it then serves restores. [archive; runbooks]
- O40. A period retires only after its summary is committed, in order, and never past a hole in the archive's log. [archive]
- O41. `ledger audit --full` needs no archive. [archive]
- O42. Retired rows are served by the feed, small gets, one owner's scan and `ledger statement`; other reads get `TOO_OLD`. [archive]
- O43. After `sys.forget` and the next seal, that identity is refused every undated ID; until then it can be undone. [archive]
- O44. No fault of the archive delays a commit; `status` names it. [archive]
- O45. A damaged, foreign or missing chunk is written again if a log has it; otherwise a restore stops and names the last ID it can reach. [archive]
- O46. An emptied archive is bridged with a new copy of the state. [archive]
- O47. A cluster that is behind its archive serves nothing, after at most 3 s of waiting to learn so. [archive]

## Export, compare and status
- O48. `export` writes every table at one version, archived rows too, while writes go on, in bounded memory. [export]
- O49. The same version and range give the same hash from any node; a stopped export carries on. [export]
- O50. `export --check` exits 6 if a file is changed or missing, or a table added. [export]
- O51. `compare` stops at the first difference, can go on with `--after`, and reports and leaves out a silent node. [backup]
- O52. `status` names a node with a stalled or full disk or that awaits a copy, does not count a stalled one, and gives the days left on the disk. [CHANGELOG; operations]

## Disks and applications
- O53. A node mends a bad checksum, a missing file or an unreadable sector by itself, and gives up nothing before a replacement has matched its checksums. [operations]
- O54. A state that cannot be opened is rebuilt from the log if that reaches the start; a lone node repairs from its log. [operations]
- O55. An empty, old or damaged data folder is safe to start with. [runbooks]
- O56. An exhausted quota counts as a full disk, and a node started on a full disk waits for room. [runbooks]
- O57. A new jar runs only once all voters list the same file, or after `app activate`; new and changed indexes are built first. [CHANGELOG]
- O58. A jar cannot declare a plain table that has rows. [CHANGELOG]
