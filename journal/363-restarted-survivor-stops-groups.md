# Running groups stopped after the only survivor restarted

**Found by** the tester of request histories (a model). After a kill of all nodes and the start of one, 6 of 6 librdkafka consumers lost their assignment.

**Cause.** A boot knew no groups until it had registered, and refused every heartbeat.

**Fix.** `SavedMemberships` writes the memberships to `group-members`, and an unregistered boot confirms heartbeats by them. Confirming every heartbeat
would need no file, but would also confirm members that the node knew to be removed.

**Cost** (reasoned). While memberships change, each storage node rewrites that file once a second, off the loop. Offset commits cause no write.

**Tests.** `ConsumersDuringOutageTest.shouldConfirmOnlySavedGenerationAfterRestart` and `ConsumerProtocolTest.shouldConfirmMembershipWithoutQuorum`.
`ReadsAfterRestartTest` demanded the refusal.
