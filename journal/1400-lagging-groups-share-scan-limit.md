# Lagging groups shared the read limit of scans

**Found by** a review of the journal and the documents (a model). A group that fell out of the cache could never catch up beside a scan.

**Cause.** `ReadPacer` has one floor for all historical reads while commits are slow. Divided equally among eight groups and a scan, it is below the rate at which each group falls behind.

**Fix.** `NearestFirstQueue` gives three of four turns to the reader nearest to its log's end. That reader returns to the cache and frees its share, so any number of groups catch up.

**Rejected.** A class for groups: a Fetch names no group, and a replay may use one. A floor per reader: scans would then add load without limit while commits are slow.

**Test.** `ReadPacerTest` runs eight groups and a scan through the queue at the floor rate. It models the readers; real consumers were not measured.
