# Voters gave up intact Raft logs that they could not open

**Found by** the tester who followed up earlier finds (a model). Two of three nodes ran once as root, and then as the service user.
The controller never returned, even after `chown`.

**Cause.** Two failed starts on a writable disk counted as damage, and the voter took a new id at once. Only a quorum can admit a new id,
and none was left. The test showed a second fault: with `WARN_AND_RETURN`, Ratis deletes a segment that it cannot read.

**Fix.** A voter retries every second, and health names the file (`voter_log_failed`). It gives up its id only while a majority of the voters
announces that it has usable logs and follows a leader. Each file is read before Ratis starts. Ratis cuts a log only in a second attempt,
and never after an error of the operating system.

Classifying errors as transient or permanent was rejected: `EIO` can be either, and one bad sector must still heal by itself.

**Tests.** `DiskIdentityTest.shouldKeepVoterIdsOfMajorityWhoseLogsAreUnreadable` and
`VoterRecoveryTest.shouldKeepUnreadableSegmentAndResumeOnceItIsReadable` fail without the fix.

**Cost.** A start reads the Raft files twice, and one with a torn tail starts Ratis twice.
