# A waiting will was published after its device was revoked or deleted

**Found by** a tester who followed up on earlier finds (a model). The wills of 10 of 10 revoked devices were retained once their stream
shard had a quorum again.

**Cause.** A revocation discarded only the session's current will. A due one had already been handed to a client that retries until it is
committed.

**Fix.** A will is sent only after its stream shard has committed the opening of the will's session. A revocation or deletion clears every
due will of the client id that has not been sent, and its confirmation waits for one that has.

**Test.** `CredentialTest.shouldDiscardDueWillThatWaitsForItsShard` and `shouldPublishNoWillAfterRevocationIsConfirmed`.

**Cost and limits.** A will takes one more commit. If its stream shard loses its quorum between the two, a revocation of that device takes
effect, but is not confirmed until the shard returns.
