# An older copy that starts alone answers its old users

**Found by** a developer (a model), in [the comparison of the promises](1640-promises-compared-with-dc5d4cc.md). The manual stated this limit, but it had no known issue and no test.

**Cause.** A node that reaches no peer serves by its saved users and rules, because P5 requires reads after a power loss.

**Open** as `older-copy-answers-alone`. [The model](../docs/internals/models.md#what-no-broker-can-decide) shows that such a copy equals the directory that a power loss leaves, so no rule can refuse it and keep P5.

**Test.** `SavedImageTest.shouldNotLoadDeletedUserFromOlderCopyThatStartsAlone` is expected to fail.
