# The next coordinator waited for a member that had left

**Found by** the tester of request histories (a model). A classic group read nothing for 91 s when its coordinator was killed just after a LeaveGroup.

**Cause.** A leave or expiry was saved only with the next generation, and the last member's leave was acknowledged before its save. The next
coordinator gave the departed member two session timeouts.

**Fix.** Each removal is saved, and LeaveGroup is answered after the save, in both protocols. The group in the tester's script now reads after 5 s. A
member that dies without leaving still gets new timeouts from each new coordinator, which cannot tell it from one that is searching.

**Test.** `CoordinatorFailoverTest.shouldNotAwaitRemovedMemberAtNextCoordinator`.

**Cost.** One more controller write per removal, for which LeaveGroup waits.
