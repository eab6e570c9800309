# A non-voter that regains the storage role in its upgrade loads deleted users

**Found by** the tester of [1581](1581-restored-storage-role-loads-deleted-user.md) (a model). Started alone, such a node answered a deleted administrator with 200.

**Cause.** Release dc5d4cc left the outdated `metadata-image` in place, and a non-voter has no consensus log to compare it with.

**Fix.** A file in that release's format counts only on a node whose consensus log can be replayed. Such a non-voter therefore serves nothing
in its first boot after the upgrade until it has reached the controller.

**Test.** `SavedImageTest.shouldLoadFileOfOldestReleaseOnlyOnVoter`, with a file that dc5d4cc wrote. The earlier test put back a file of the current format, which is an undeclared older copy.
