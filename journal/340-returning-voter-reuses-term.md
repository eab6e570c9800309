# A returning voter kept other entries under the same terms

**Found by** the tester who checked the disk fixes (a model), from a limit in the documents. After `accept-loss`, the lost voter returned and
rejoined a healthy cluster. Its log held one stream, and the logs of the other two held another.

**Cause.** The older copies elected a leader in a term that the lost entries had used. Raft then took both logs for identical. The lists of runs showed
no conflict, because a storage node had witnessed the restored voter's last generation.

**Fix.** A voter that starts after an accepted loss raises its term to the time in microseconds, so the first lost entry conflicts and its holder is isolated.
A fixed or random step was rejected: the lost entries may follow another accepted loss, and with a greater term their holder would win an election.
The fix has no effect if the clock is behind that of an earlier acceptance.

**Test.** `VoterRecoveryTest.shouldLeadAboveMinimumTermAndNeverLowerStoredTerm` covers the stored term. The whole history was run only by the tester's script.
