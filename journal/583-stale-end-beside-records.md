# A cut-off leader reported an old end beside another partition's records

**Found by** a reviewer of journal 33 (a model).

**Cause.** One confirmation of the leadership covered a whole sequential read, as long as each response had records.

**Fix.** A partition at its end needs a confirmation since the request arrived, which removes `FetchCursor`. After a failure, fetches do not wait
for the next attempt, so the other partitions' records are delayed only once.

**Test.** `ReadsWithoutQuorumTest.shouldReportNoStaleEndDuringSequentialRead`.

**Cost.** One round trip to a follower for each Fetch and each partition at its end. The effect on throughput was not measured.
