# 727: A longer failure timeout kept revocations pending

**Found by** a tester of the fixes (a model). With `tuning.metadata.failure_timeout = "2s"`, `device revoke` was still pending 74 s after a node was
killed. With the default it succeeded after 34 s.

**Cause.** An expired lease counts only two failure timeouts after the revocation. Each attempt of 3 s measured that from its own start.

**Fix.** All attempts of a request measure it from the first.

**Test.** `AccessEnforcementTest.shouldConfirmExpiredLeaseInAttemptShorterThanTwoFailureTimeouts`. Only the tester's script covers the route.
