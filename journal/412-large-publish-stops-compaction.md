# One large publish stopped a shard's compaction

**Found by:** a tester who tried raised size limits (a model).

**Symptom:** With `max_packet_bytes` of 4 MiB, every pass ended as `oversized_record` after one MQTT publish of 3 MiB of random bytes.

**Cause:** `ChunkWriter` assumed that every record above 2 MiB had arrived compressed, and required it to shrink.

**Fix:** An uncompressed record is copied as it is, since it already fitted an entry.

The tester of clients (a model) found the same with `compression.type=lz4`, where the leader compresses the publish. A compressed record
may now stay as large as the batch that held it.

**Test:** `ChunkWriterTest`.
