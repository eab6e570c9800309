# A repaired follower took evicted records for deleted ones

**Found by** the simulator: seed 531 on e7066f3b, in which a follower reported the log start offset 12 for a stream that had deleted nothing.

**Cause.** Each replica evicts uploaded entries once its own snapshot lists their objects. The follower had evicted up to entry 22, and then lost its snapshot.
It installed the leader's, whose objects ended at entry 20, and kept its log. Until it had fetched the next index entry again, it knew no copy of entries 21 and 22, and so none of the earlier ones.

**Rule.** A replica's snapshot lists the objects of everything that its disk has evicted. An installation that would break this resets the log to the leader's origin, as for a log that does not reach the snapshot.

**Test.** That seed passes with the change. There is no regression test: four scripted scenarios, with local retention or a full disk on the follower, all passed without the change too.
