# A parent freed its moved retained messages before the backups had the split

**Found** by `SessionRestoreTest.shouldKeepRetainedMessagesOfSplitThatOneBackupPredates`, once parents freed their copies within seconds of a split. Half of the messages were missing.

**Cause.** `onelog restore --latest` can pair a parent with an older controller or child, and then needs the parent's copies.

**Fix.** With an object store, a parent keeps them for three backup intervals, which is 6 minutes. A cut does not depend on that time. `--latest` still does, if a child's backups fail for longer.
