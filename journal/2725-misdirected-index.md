# An index record names its segment file

**Found by** a tester (a model), on real processes. On one node, another shard's `.index` replaced that of a segment with entries of the same sizes. A consumer got 388 of 800 records, without an error.

**Cause.** [Entries are authenticated](2121-authenticated-entries.md), but index records had only a checksum. The foreign records pointed at genuine entries, with wrong end offsets and timestamps.

**Rule.** Whatever decides which entries a read returns is bound to its file. A record's checksum is XORed with a tag of the shard and the file id, so a foreign record is damaged, and a scan replaces it.

| Rejected | Why |
|---|---|
| Compare each span with the entries that a read finds | It shows a wrong end offset, but not a wrong timestamp of a span that the search has skipped. |
| A second record version, from cluster version 4 on | The unsalted records of existing files would stay trusted, and would pass in new files too. |

**Cost.** The index is a cache, so the change needs no cluster version: builds with and without the salt take each other's records for damaged, and scan the segment at each load of its index.
That slows cold reads of segments that earlier builds of 0.2.0 wrote, until retention deletes them. Files of earlier releases have no tags and no salt, until the scrubber rewrites them.

**Tests.** `MisdirectedIndexTest`. The simulator's misdirected write now hits index files too, but its shards rarely have equal entry sizes.
