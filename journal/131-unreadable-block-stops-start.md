# One bad sector kept a node from starting

**Found by** the tester of storage (a model). With `EIO` from `log/wal`, `log/manifest` or `identity-0`, the node exited at every start, twice without naming the file.

**Cause.** Each file was read in one call, and any error ended the start.

**Fix, in part.** The node uses the other identity file or copy of the manifest, and ignores unreadable blocks of the write-ahead log that recovery does not need.
If it needs one, the start fails, names the file, and changes nothing.

**Still open.** Such a node does not rejoin by itself. Treating the error as damage was rejected: the store is opened before any peer is heard, so one
transient error on all nodes would [destroy intact data](120-access-error-deletes-store.md) everywhere.

**Tests.** `UnreadableFileTest` and `DiskIdentityTest.shouldUseOtherIdentityFileIfOneIsUnreadable` fail without the fix.
