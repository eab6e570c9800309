# 161: Acknowledged commands were dropped by stale or briefly removed rules

**Found by** the tester of access control (a model). After `rule add` had succeeded, a node without the controller dropped 21 of 60 commands
as unauthorized. Entry 24 records the same loss for a rule that is removed briefly.

**Cause.** `DeliveryGuard` completed a denied inbox entry for good.

**Fix.** The entry stays unfinished, later ones overtake it, and it is dispatched again when the rules change. The gateway replays such
entries after a failover. No stored format changes. A started QoS 2 exchange waits too: the PUBREL that it used to get lost the message if
its PUBLISH had not arrived.

**Rejected.** Waiting at the denied entry stops a session's other subscriptions for as long as the rule is absent.

**What remains.** An inbox is bounded. If the session may still receive other messages, the oldest withheld entries are dropped from 30 s
after they first filled it, by a node whose rules are up to date. Keeping them needs a stored cursor per subscription.

**Cost.** Withheld messages hold retention, like those of an offline session.

**Tests.** `WithheldDeliveryTest`, and two cases of `AccessTest` that demanded the loss.
