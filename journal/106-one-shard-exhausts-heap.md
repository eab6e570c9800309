# The snapshot of one large session shard exhausted the heap

**Found by** the tester of delivery (a model). About 1,190 sessions with long filters in one session shard stopped nodes with 1 GiB heaps, before any
refusal and again at each start.

**Cause.** One shard could take the whole `sessions` share, 42% of the heap. Its snapshot was built in a doubling buffer and then copied twice.
A restore made three copies.

**Fix.** A snapshot now exists once while it is written, read or received: it is a list of slices on the way out, and one array on the way in.
That lets a cluster start that has already stored such a shard. The part of a snapshot that exceeds the shard's equal part is also charged to the
share, so new growth is refused in time. A snapshot is limited to 1 GiB, because it is read into one array.

Streaming the snapshot to its file would need no charge, but the encoder would have to wait for the disk while sessions change. It was not tried.

**Cost.** Sessions with long filters or wills that are concentrated in one shard get about a third of the share. Evenly spread sessions lose nothing
with five or more session shards.

**Test.** `SessionMemoryTest.shouldLeaveRoomForTheSnapshotOfOneLargeShard`.
