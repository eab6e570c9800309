# Outcomes made a share group lose QoS 0 commands

**Found by** a model tester. A connected member that delayed ten PUBACKs got 2,457 of 6,000 QoS 0 commands. The others were `dropped`/`offline`.

**Cause.** `ExpirySweeper` passed over every QoS 0 record behind a cursor, and `OfflineExpirer` sweeps the cursors of groups too.

**Fix.** The sweeper uses the rule of routing: only a session that is not connected loses QoS 0 messages, and a group counts as connected.

**Cost.** A group's QoS 0 backlog holds retention, as the QoS 0 entries of its inbox already did.

**Test.** `FinalOutcomeTest.shouldKeepQos0BacklogOfGroupWithSlowMember`.
