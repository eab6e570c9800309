# `describe` on a stream, group or transactional id did not apply over HTTP

**Found by** a review of the manual (a model), and listed in the known issues. Those routes demanded `describe` on the cluster.

**Rule.** A rule means the same on every listener.

**Fix.** The six routes accept either rule, and listings have what the caller may describe. As over Kafka, a group or transaction omits the streams and groups that the caller may not describe.
Without the cluster's rule, retention holds are omitted too, because they name other groups and client ids.

**Cost.** Any user can now make a node collect the reports of all nodes. The budget for listings serves the user who holds the least first.

**Test.** `AccessAdministrationIT.shouldShowExactlyTheResourcesThatUserMayDescribe` failed before.
