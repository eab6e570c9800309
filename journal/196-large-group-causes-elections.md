# The start of a large group got its coordinator declared dead

**Found by** the tester of the Kafka front end (a model). With 900 members and a pattern over 250 topics, running nodes were declared dead 4 to 7
times.

**Cause.** Each join compared and merged members times topics, and encoded all members. None of that was charged to the work budget.

**Fix.** Members with equal subscriptions share one resolved map, the membership is encoded once per save, and assignment and reconciliation are
charged. No node was declared dead in the tester's script. One assignment still cannot yield.

**Test.** `ConsumerProtocolTest.shouldHandleFewJoinsOfLargeGroupInOneTask`.
