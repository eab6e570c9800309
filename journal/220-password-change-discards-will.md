# Changing a user's password discarded the wills of its connections

**Found by** the tester of access control (a model). None of ten wills was published.

**Cause.** The will was authorized with the login version of its CONNECT, and an old version has no grants.

**Fix.** A will follows the current rules of its user's name. That of a deleted user is still discarded.

**Test.** `AccessTest.shouldPublishWillAfterLoginChangeUnlessUserIsDeleted`.
