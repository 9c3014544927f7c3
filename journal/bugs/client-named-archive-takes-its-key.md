# `cert rotate archive` wrote over the archive's key

Kind: loss. State: fixed.

**Found by** a model testing the operator's tools, as a lead that it had not run.

**How it showed.** `cert issue archive` put a client's key in `certs/archive.key`, and `status` and some forms of `init --from` then failed on it. Once an archive was added as the manual says, `cert rotate archive` replaced the archive's key with a client's. Only the nodes' copies were left.

**Cause.** A client's key is `certs/NAME.key`, and that name was not reserved.

**Fix.** `cert issue` refuses the name. `cert rotate` refuses it if the file is there and is no client's key. `status` no longer takes a client's key there for the archive's.

**Test.** `CertCommandTest`, seen to fail without the fix.

**Cost.** No new client can have that name. A folder that has one must move its key away before it gets an archive or a new authority, and `init` names the file.
