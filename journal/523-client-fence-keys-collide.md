# Client ids with equal 64-bit hashes fenced each other

**Found by** a review of the journal and the documents (a model). Among 2 million ids, some pair collides with a probability of about 10^-7.

**Cause.** A client fence was named by 64 bits of the SHA-256 hash of its client id.

**Fix.** Publishes and fences carry 128 bits (state change 17), which makes that about 10^-26. A fence from an earlier release matches by its 64 bits until it is collected.
The retained quota and `device delete` still attribute retained messages by 64 bits.

**Test.** `ConnectionOrderGuardTest.shouldKeepSeparateFencesForClientIdsWithSameKey` and `shouldApplyFenceOfEarlierReleaseWithoutKeySuffix`.

**Cost.** 8 bytes per publish between gateway and leader, and per fence in the log. A fence is charged 48 bytes instead of 32, so fewer fit `client_fences`.
