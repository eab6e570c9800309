# A restored node warned that its marker keeps changing

**Found by** a model tester.

**Cause.** Each write of the node's marker counted as a failed check with that reason. After two checks that had failed for other reasons, the first write of a process made it the lasting problem.

**Fix.** Only a marker that has replaced one of this process counts. A real copy is reported one check later.

**Test.** `StoreMonitorTest.shouldNotTakeMarkerOfEarlierProcessForCopy`.
