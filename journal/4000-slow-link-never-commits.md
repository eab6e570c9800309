# Behind a steady backlog, no transaction committed

**Found by** a model tester, on real processes. It is a regression of [3773](3773-late-init-fences-producer.md). Producers whose coordinator was behind a backlog of 1.8 s made 0 or 1 commits in 24 s, where they had made 6.

**Cause.** The coordinator refused each call's first attempt as late, and the second one ended after the call's timeout of 3 s.

**Rule.** A delay alone costs no second attempt. A late request does harm only if a later one of its transactional id has overtaken it.

**Fix.** `RequestOrder` refuses by age only after 3 s, when the call has ended anyway, and keeps each id's last change for as long. It now orders StageOffsets too, which only its age had covered.
No attempt is exempt any more. If the table is full, an id without an entry takes the time of the newest removed one.

**Rejected.** A longer timeout after a late attempt still takes two trips, so a client with a timeout of 1.5 s would fail behind a backlog of 0.75 s. Its second attempt would also stay unchecked.

**Cost.** The table fills at 5,400 ids a second on a loop, where it took 32,000. Offsets that are sent beside another request of their id can need a second attempt.
An overtaking within the clocks' uncertainty is not seen, and a delay of 0.5 to 3 s no longer reveals it.

**Test.** `TransactionFailoverTest.shouldCommitBehindSteadyBacklog` failed before the fix. The tester's script then showed 6 commits again, in one run.
