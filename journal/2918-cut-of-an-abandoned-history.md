# A restore took the cut of an abandoned history

**Found** by a model tester. Copies of the directories had undone a finalization. Version 3 writes no cuts, so `onelog restore` kept choosing the abandoned one, with records that the cluster had given up.

**Fix.** The planner ignores a cut if the controller's latest backup has a later owner generation or accepted loss, unless that cluster was restored from this cut.
A cluster without cuts also deletes those that it finds, which would otherwise keep expired objects for ever.

**Cost.** Between an accepted loss of the controller and the next cut, a restore takes backups of different instants.

**Test.** `RestoreAfterChangeTest.shouldIgnoreCutThatLaterHistoryHasAbandoned`.
