# A restore let in a name that 0.1.0 had revoked

Kind: security. State: partly fixed.

**Found by** a model testing the operator's tools at 0b9e599.

**How it showed.** Under 0.1.0 a bank granted `spend`, a backup was taken, and the bank was revoked by name. After the upgrade `cert rotate` renewed it. After a restore of that backup, its grantee could spend and the new certificate could write.

**Cause.** The folder's revoked names are in `certs/revoked/keys`, which 0.1.0 did not write. It kept only copies of the certificates.

**Fix.** `status` and `backup`, when the admin runs them from the cluster's folder, copy the keys of `sys.revoked` there. That also brings in revocations that were made over HTTPS. The changelog has it as a step of the upgrade.

**Still open.** Until one of them has run, the folder does not know the name. Its files cannot tell: 0.1.0 left the same copy for a name as for a serial number. To take every such copy for a name would
shut out for good a bank whose stolen key was revoked. `cert rotate` and `init` work without a cluster, and do not ask one.

**Test.** `LeftoversIT.theFolderLearnsOfARevokedNameFromAStatusAndFromABackup`, seen to fail. `MainTest.norDoesOneThatTheFirstReleaseRevoked` is expected to fail.

**Cost.** One more read for each of the two commands.
