# A Produce with many denied topics stalled a node's Kafka clients

**Found by** the tester of the clients (a model). After a Produce with 6,000 denied names that collide in the codec's last hash table, other connections got no response for 30 s.

**Cause.** `Guards.removeDenied` removed the topics one by one, and each removal rehashes the rest of its cluster.

**Fix.** It clears the collection and adds the allowed items again.

**Test.** `GuardsTest`, which counts the hash calls, and failed without the fix.
