# A snapshot repeated each filter for each shard

**Found by** the tester of delivery (a model). After 34 SUBSCRIBE packets with 60 long filters, every node ran out of heap, also at each start.

**Cause.** A cursor's start offsets and retained scans share their subscription's string, and are charged accordingly. The snapshot wrote
that string for each of them, and a restore decoded each copy.

**Fix.** Snapshot version 5 names a filter by its subscription's index, and a queue's records no longer repeat it. A restore of an older
snapshot shares the strings. `SubscribeAdmission` also counts the start offsets that one filter of a packet adds to the cursors of another,
and a scan is charged for its last topic.

**Cost.** Earlier releases cannot read the new snapshots.

**Test.** `WideSubscriptionTest.shouldEncodeLessThanTheChargedBytes`.
