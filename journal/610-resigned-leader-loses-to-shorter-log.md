# A disk that had lost its last sync won an election beside a running holder

**Found by** simulator seed 981, once `RollbackPhase` kept faults of under 0.2 s. Two records were read at one offset.

**Cause.** The ISR had two members. The follower lost power and its last synced entry, and restarted at once. The leader had just resigned, and an election
did not wait for a resigned leader's vote, so the follower's one vote decided it. With both votes, the resigned leader would still have come last.

**Fix.** An election waits for a live resigned leader as for any other member. Votes carry the commit index, and a resignation does not count against a
candidate whose rival lacks a committed entry. With the holder down, or its vote over 300 ms late, `lost-last-sync-keeps-vote` remains.

**Test.** `ElectionTest.shouldReelectResignedLeaderWhoseOnlyFollowerHasLostCommittedEntry`. Seed 981 fails on 2be62e88, and passes there with this change.

**Cost.** The election after a resignation takes up to 300 ms longer if the old leader cannot vote.
