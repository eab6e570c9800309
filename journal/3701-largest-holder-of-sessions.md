# One principal could fill the memory for sessions

**Found by** [a review](1406-one-client-fills-share.md) (a model), as `one-client-fills-share`.

**Cause.** The thresholds depended on the kind of request, and not on who held the memory.

**Rule.** A shared budget is charged to holders, and the largest is refused first. `HolderLimits` states it: a request does not count the holders that have over twice as much as its own, within an allowance that no large holder can reach.

**Fix.** A holder is a user, the anonymous clients, or all devices with a will above 1 KiB. Each replica derives the sums from its sessions, so no format changes.
They are kept per pool, because a client can choose ids of one shard, and the other shards' leaders must still see it.

| Holder | New sessions stop at | All growth stops at |
|---|---|---|
| The largest | 90%, as before | 105%, instead of 115%. Anonymous clients keep 115%, because they may end any session anyway. |
| Another with over 1% | 107% | 107% |
| A smaller one, or a device | 110% | 115%, as before |

The last two rows apply only as far as larger holders have the excess.

| Rejected (reasoned) | Why |
|---|---|
| A holder may have a fixed multiple of the free memory | Its existing sessions may grow beyond the threshold of others' new ones. Keeping them all below 90% would cost a fleet with one login a fifth of its sessions. |
| Adding the allowance to every threshold | The greatest use would rise from 115% to 135% |

**Cost.** A fleet with one login has 10 points less for the growth of its existing sessions. Each change of a holder's session updates two hash maps.

**Remains.** A holder's backlog cursors are not charged to it. Several users of the same size can use up the allowance together.

**Tests.** Three cases of `PrincipalMemoryTest` failed before. `SessionMemoryTest.shouldAdmitNewDeviceAfterAnotherPrincipalHasFilledTheBudget` was the expected failure.
On three secured processes with `-Xmx160m`, one user filled the share with 685 sessions and their wills, before and after the change. Five CONNECTs of another user then all got 0x97 before, and all succeeded after.
