# A failed lookup counted as a missing file

**Found by** the tester who followed up earlier finds (a model). After one `EIO` from `access("log/manifest")` at each node's start,
0 of 600 records remained.

**Cause.** `Files.exists` returns false for every error. The store took its manifest for missing, wrote an empty one, and deleted all
segments as unused. The write-ahead log, directory listings, snapshots, identity files and the Raft log had the same check.

**Fix.** `LocalFileSystem.isPresent` returns false only for `ENOENT`, and throws otherwise, so the start fails and names the path.
A dangling symbolic link counts as present. The offline tools use the same method, and `VoterStorage` uses `Files.notExists`.

**Tests.** `LocalFileSystemTest.shouldNotReportFailedLookupAsAbsence` and `shouldNotReplaceStoreFileWhoseLookupFails` fail without the fix.
