# A stream could be restored while its objects were being deleted

**Found by** a model, by reading [2382](2382-restoring-a-deleted-stream.md), and reproduced in the simulator in two ways.

| Order | Result |
|---|---|
| The restore reads the heads, a collection runs to its end, and the restore then lists the markers | No marker counts as "not expired". The command succeeded, for a stream that had no object left. The margin of one collection interval did not cover this. |
| The collector has found the marker expired, and a node with an earlier time then accepts the restore | The collector deleted the objects of the live stream. The time for deletions is a lower bound, which is the unsafe side for the restore's test. |

**Rule.** Of a restore and a collection of one stream, at most one proceeds, whatever their clocks and delays.

**Fix.** The collector writes a claim beside the marker, lists again, and deletes only if the marker is still there. The restore deletes the marker, lists again, and continues only if there is no claim and still a head.
The claim is deleted after the heads. If both give up, the stream gets a new marker. 2382 expected that an exact protocol needs the controller to keep every deleted stream; the store's own order suffices, so no cluster version is needed.

**Cost.** One write and one listing per collected stream, and two listings per restore.

**Remains.** A collector of an earlier build writes no claim. A node that is paused for a day between its last listing and its command meets the next collection.

**Tests.** `StreamRestoreTest.shouldRefuseRestoreThatCollectionOvertakes` and `shouldKeepStreamThatIsRestoredAfterCollectorHasReadItsMarker` failed before the fix.
