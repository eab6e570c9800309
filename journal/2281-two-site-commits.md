# An acknowledgment means two sites

With one replica per site, two copies are two sites. A review of every way in which a replica set changes found the exceptions.

| Case | Before | Now |
|---|---|---|
| A move within a site | The old and the new replica can both be in the ISR, and commit alone | `SiteRule` refuses that quorum |
| The ISR shrinks during such a move | It could shrink to that site | It keeps a member of another site |
| Five replicas, quorum 2 | Two nodes of one site commit | As for a move |
| A stream is created while a site is down | Its replicas went to two sites | The absent site gets a replica outside the ISR, from cluster version 3 |
| A replica that is catching up | It is in no quorum | Unchanged |
| Voters | A majority spans two sites unless one site has it, which health reports | Unchanged |

**The rule is per shard.** A rule for the whole cluster would make one node's loss stop a shard that an operator has placed in two sites, or that
the balancer has yet to spread. For the same reason the site of a joining replica does not count.

**Elections are unchanged.** The rule only removes quorums, so it needs no format, and the models of replication still cover every behavior.
Recording each member's site in the ISR would let two of four members elect a leader after the other two were lost with their site. It was
not built, because the ISR has four members only for about a second of a move.

**Test.** `DurabilityChecker` searches the disks of each site. `SiteTest` keeps two members in one site, and fails without the rule.
