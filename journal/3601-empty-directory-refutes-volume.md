# A start without its volume cost a storage node its replicas

**Found by** simulator seed 690, once other changes had redrawn it. All voters and two storage nodes that were no voters started with empty directories, and then with their volumes.
One shard had two of its three replicas on those two, and never got a leader again.

**Cause.** A voter with an empty directory waits, because its volume may only be unmounted. Any other node took a new disk id at once. Its peers witnessed that id, so the returning volume was an older copy, and all its replicas counted as damaged.

**Fix.** Such a node now waits until a witness follows a controller leader. It could not have registered earlier, so that costs no availability.
With a running controller, a node that starts without its volume still joins as a new disk: the two cannot be told apart.

**Test.** `LostMajorityTest.shouldKeepDiskIdOfNonVoterAfterStartWithoutVolume`. It has not been shown on real processes.

**Seed 402** failed through its checker. All hosts had rebooted and all clocks had stepped, which is a limit of the fault model. `AgeChecker` missed that, because the step and the nodes' agreement fell into one poll of 20 ms. It now looks before it records agreements too.
