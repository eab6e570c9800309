# A share group outlived its last subscription

**Found by** the tester of delivery (a model). A group's only member unsubscribed with a QoS 2 exchange open, and disconnected. The next subscriber
got all 100 messages that had been published while nobody was subscribed.

**Cause.** A member told its group of an UNSUBSCRIBE only once it held no lease, which could take until its session expired.

**Fix.** Each report says whether the member is subscribed, and the group logs the change. With the last subscription it drops its own, its queue and its
cursors, and so stops holding back retention except for the open leases. Leases that former members return afterwards are discarded.
The next member starts the group with a new barrier.

**Test.** `SharedSubscriptionTest.shouldEndGroupWhileItsUnsubscribedMemberHoldsALease`.
