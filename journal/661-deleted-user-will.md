# 661: A deleted user's will was published once its name was reused

**Found by** the tester of clients (a model). A user with a will delay of 20 s was deleted and created again, and a device received the old will.

**Cause.** `SessionAccess.canPublish` looks the user up by name, so that a will outlasts a password change. That also crossed a deletion.

**Fix.** A user stores its first login version, and a will from a lower one is not its own. Users that older releases created have 0.

**Test.** `AccessTest.shouldDiscardDelayedWillOfDeletedUserWhoseNameIsReused`.
