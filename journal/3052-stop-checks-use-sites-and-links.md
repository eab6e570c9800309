# Stop checks approved stops that ended writes

**Found by** a model tester: the remaining members shared a site, or could not reach each other. Health named neither node as critical.

**Cause.** `StopCheck` counted the nodes that answered the node that was asked.

**Fix.** It uses [`Quorums`](3050-elections-know-sites.md). Each node reports the needed connections that it lacks (`LinkMonitor`), and the lease request carries them to the controller.
A stop needs a voter that reaches a majority, and for each shard two linked members in different sites. Health warns of `links_cut` after 3 s; a stop check counts a link at once.

**Cost.** New components in cluster version 4. Below it, the controller keeps its counting rule, the node that is asked checks sites first, and links are unknown.

**Tests.** `SitePlacementTest`, `NodeConditionsTest`.
