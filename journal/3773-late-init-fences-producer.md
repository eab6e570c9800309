# An abandoned InitProducerId fenced its own producer

**Found by** a model tester, by reading ([3603](3603-testers.md)), and by another on real processes: after a site's silence, Flink lost the 10 records of a checkpoint. After a node's cut from its peers, up to 23 of 24 librdkafka producers were fenced.

**Causes.** A node considered only a close that had arrived, but the FIN follows a retransmitted request by a round trip. And the request could wait between that node and the coordinator, behind a cut link or in the node's retries.

**Rule.** As in [3510](3510-resumed-node-stages-aborted-offsets.md), at each hop.

**Fix.** A transactional InitProducerId probes its client after a silence. A coordinator refuses a request that took over 0.5 s by elapsed time, and an InitProducer or AddParticipants that was sent before its id's last change arrived (`RequestOrder`), because librdkafka gives one up as soon as it is told of another coordinator.
`TransactionClient` repeats an InitProducer, AddParticipants or StageOffsets only while its client's connection is open.
The repetition of a late attempt is not checked, or a slow link would pass no request.
[4000](4000-slow-link-never-commits.md) replaces the limit of 0.5 s and that exception, and [4001](4001-probe-hides-close.md) the check of the connection.

**Cost.** A round trip to the client after a silence, and a second attempt after a delay. A component of `CoordinatorRequest` in cluster version 6.

**Tests.** `TransactionFailoverTest.shouldNotFenceProducerByInitThatArrivesBeforeItsClose` and `shouldNotFenceProducerByInitThatCutLinkHasDelayed` failed before the fix. The second did so again, for a cut of 0.1 s, with only the check of the transit time.
In one run of each tester's script, Flink then lost 0 of 70 records, and 0 of 72 librdkafka producers were fenced.
