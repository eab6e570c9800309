# Failing passes copied a shard every 5 s

**Found by** the tester of the Kafka front end (a model). An idle topic of 12 MB with one record of 3 MB grew by 201 MB in 120 s.

**Cause.** The pass gave up at a record above 2 MiB after it had appended the chunks before it, and started again at the next check.

**Fix.** `ChunkWriter` stores such a record compressed, in a chunk of its own, so the pass completes. A pass that fails after it has copied
records backs off by a factor of four, from 5 s to a day. Under a hold, which keeps replaced chunks too, a pass needs as many new bytes as
the chunks take.

**Test.** `CompactionRemovalTest.shouldCompactAroundExistingRecordAboveTwoMebibytes` and `shouldNotCopyHeldShardForEverySmallWrite`.

**Cost and limits.** The chunks of a failed pass still stay until a later one completes, and a pass is still limited to 100,000 chunks.
