# Two pods pass the pre-stop hook together

**Found by** a review of the journal and the documents (a model). The hook succeeds for a second node although the first is about to stop.

**Cause.** The hook only reads whether a stop is safe. Nothing records that a node has been allowed to stop.

**Fixed** by the [stop lease](2142-planned-restart.md).

**Test.** `VerdictsIT`.
