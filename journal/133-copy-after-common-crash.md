# A copy from after a common crash kept its vote

**Found by** the author of [disk verification](32-disk-verification.md) (a model), who recorded it as a limit. All nodes crash, B is copied, A and B commit, B is
restored, and B and C start: 1,000 records vanish.

**Cause.** Two nodes that stopped together vouched for each other, which says nothing about a later run.

**Fix.** That rule now applies only if the node could not have registered again without a voter that answers. `disk-verification.pml` no longer exempts this history.

**Still open.** A survivor still vouches if it was cut off at the moment of the copy. So does one for a disk that has lost only its last syncs. The model
shows that no rule refuses these and still lets an intact node join a survivor. Each has a test that is expected to fail.

**Test.** `DiskVouchingTest.shouldWaitForHolderIfCopyFromCommonPowerLossIsRestored` fails without the fix. Tests that started two nodes after a power loss now accept the loss of the third.

**Cost.** After a common power loss, two of three voters wait for the third or for `accept-loss`.
