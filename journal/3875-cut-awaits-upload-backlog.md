# A checker's deadline ignored the uploads that a cut awaits

**Found by** seed 231: "the cluster has no cut" 29 s after the faults had ended.

**Cause.** A cut awaits the upload backlog of every shard. An event shard had 495 KB to upload, and traces showed steady progress of about 2 KB a second. `TieringChecker` already restarts its timeout on such progress, and `BackupChecker` did not.

**Change.** Both use `UploadBacklog`. Only records that were committed when the wait began count, a wait without progress still fails after 29 s, and the whole wait after 10 minutes. No passing seed changes. Only the change's author has checked it.
