# With syncs of 1.2 s, restarted voters never started an election

**Found by** the tester of the operator's tools (a model). Three nodes that started with every sync delayed by 1.2 s had no controller after 200 s, and their terms never rose.

**Cause.** A pre-vote first syncs the log's directory. Ratis interrupts that thread at the election timeout, which closed the `FileChannel`, so no sync
counted and each pre-vote began another. `ElectionBackoff` grows only with terms, which pre-votes do not raise.

**Fix.** `VoterDirectories.syncPath` uses an `AsynchronousFileChannel`, whose `force` blocks but ignores interrupts.

**Test.** `DirectorySyncerTest`. The tester's script then got a controller, in a run of 84 s.
