# The simulator demanded writes while the time was ambiguous

A developer (a model) found this in seed 9301698, one of 2,000 new seeds: `P5: no progress`.

All three voters' clocks had stepped apart, and then all three restarted, so no node had seen an agreement. Two crashed, and one of them returned.
It refused writes with "the restarted nodes' clocks disagree; correct them or start another voter".

That wait is the [stated limit](../docs/operations/time.md#limits) of cluster time: the absent clock may be the right one, and a command stamped by an earlier clock would expire early.
The check was wrong, since it demanded writes in a state in which P8 forbids them. The returning node could have copied the survivor's choice of clock, but not the bounds by which
expiry is decided, so the system was left as it is.

`QuorumReturnCheck` applies the documented remedy, only if at least two clocks are wrong and the ambiguity has lasted 25 s. Devices on other gateways, partitions with other leaders
and consumers must be served before that. It then corrects the clocks, keeps the third node down, and requires the same progress as before.
A first version corrected the clocks at the first sign of ambiguity, which a reviewer (a model) judged looser than the original check.
`FaultScenariosTest.shouldResumeWritesAfterQuorumLossOnceDisagreeingClocksAreCorrected` has this history.
