# A timed-out command was applied when its node returned

**Found by** the tester of request histories (a model). A `group release` timed out on a node that was cut off. When the links returned 30 s after
a successful `protect`, it released the group, and retention deleted 5,000 unread records.

**Cause.** `CommandChannel` repeated its batch until it was answered, including the commands whose timeout it had reported.

**Fix.** A barrier replaces each such command, of any kind. The batch keeps its sequence number and length, so the controller's remembered results
still fit if the original was applied.

A copy that was sent just before the timeout could still wait in a socket buffer, as a reviewer (a model) showed with a flapping link. Each
update now carries the leader's monotonic time, from which the sender computes a lower bound of each deadline on that clock. The leader of that
term replaces a late command with `Command.Expired`, and any other leader ignores the request. No wall clock is involved.

**Rejected.** Dropping the whole batch would time out every command of a busy lane once its oldest is late.

**Test.** `CommandSubmissionTest.shouldNotSendCommandAgainAfterItsTimeout` and `shouldNotApplySentCommandAfterItsTimeout`.
