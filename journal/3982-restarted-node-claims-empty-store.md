# One restart made the cluster accept an unmounted store

**Found by** a model tester, on real processes, also on e9580596. A node restarted while the store's volume was unmounted, and claimed the empty mount point.
The others found their owner key again, uploaded there and evicted. After the remount, 1,500 of 2,100 acknowledged records were unreadable.

**Cause.** Only the process remembered that the store had had an owner.

**Rule.** A node that has used a store never initializes another one by itself.

**Fix.** Once a node has read its own marker, it creates the file `object-store-owner` in its data directory. With that file it neither claims an empty store nor writes a marker that is absent.
The second part holds when a node with a new disk claims the mount point: its peers' markers stay absent, so no node uploads.
A token in the owner object was rejected on paper: earlier builds compare its whole text, and it would not outlast a restart of all nodes.

**Cost.** One thread and one file per node. To continue with an empty store, an operator deletes those files. A node is protected from its first successful check with this build.

**Tests.** `StoreMonitorTest.shouldNotUploadToUnmountedStoreAfterPeerRestarts` and `shouldClaimEmptyStoreAfterRestartOfAllNodesOnlyWithoutOwnerFiles` failed before the fix.
