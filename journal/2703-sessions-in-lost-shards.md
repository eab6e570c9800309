# Sessions that refer to a lost shard

**Problem.** If the restored controller predates a split and the sessions do not, an inbox refers to a shard that does not exist. Its read was retried for ever, and the session got nothing more.
A [cut](2700-restore-one-cut.md) excludes that, but `onelog restore --latest` and an accepted loss of the controller do not.

**Rule.** A shard whose addition the controller has lost reads like one of a deleted stream: empty. Its messages get the outcome `deleted`.

The node's metadata alone cannot tell a lost shard from one that it has yet to learn of, and a lease of a shared subscription can name the latter. So `LostShards` passes a barrier first.

**Test.** `SessionRestoreTest.shouldResumeSessionWithMessagesInShardThatRestoredControllerLacks`.
