# A restore let in a name that 0.1.0 had revoked

Kind: security. State: fixed.

**Found by** a model testing the operator's tools at 0b9e599.

**How it showed.** Under 0.1.0 a bank granted `spend`, a backup was taken, and the bank was revoked by name. After the upgrade `cert rotate` renewed it. After a restore of that backup, its grantee could spend and the new certificate could write.

**Cause.** The folder's revoked names are in `certs/revoked/keys`, which 0.1.0 did not write. It kept only copies of the certificates.

**Fix.** `status` and `backup`, when the admin runs them from the cluster's folder, copy the keys of `sys.revoked` there. That also brings in revocations that were made over HTTPS. The changelog has it as a step of the upgrade.

**Second fix.** Until one of them has run, the folder does not know the name. Its files cannot tell: 0.1.0 left the same copy for a name as for a serial number. To take every such copy for a name would
shut out for good a bank whose stolen key was revoked. `cert rotate` and `init` work without a cluster, and do not ask one.
So they now refuse while a client's copy has neither its serial number nor its name in the list. `status` adds the one that is true. If the cluster is lost, the administrator adds it, as the error says.
Copies of nodes' certificates are passed over: later releases leave those unlisted too, and a restore revokes every old node's certificate.

**Test.** `LeftoversIT.theFolderLearnsOfARevokedNameFromAStatusAndFromABackup`, seen to fail. `MainTest.aNameThatTheFirstReleaseRevokedGetsNoNewCertificate` failed until the second fix. `LeftoversIT.aStatusTellsTheFolderThatOnlyACertificateWasRevoked` shows the way out.

**Cost.** One more read for each of the two commands.
