# Three causes of intermittent test failures

Three complete runs of the suite each failed one or two different jobs.

**Overlapping ports.** `ScaleScenariosIT` used 25 consecutive ports from 7070 plus its offset. They include the HTTP ports of the offset 1,000 lower, so a collision needed more than ten concurrent clusters, which
the parallel suite first brought. One run failed that test after 187 s, and `scripts/scale` waits 180 s for a node that has exited at its start. In the same run the JVM of `WrongClockIT` died without a result.
The script sent SIGKILL to the pids of exited nodes, and with `pid_max` 32,768 such a pid soon names a thread of another process. That run's logs were not kept, so this chain is inferred, but each defect is real.
The test now uses ports that no cluster has. The script fails as soon as a node exits, and signals only its own children.

**A founder with an empty log.** `shouldAdmitVoterWhosePredecessorNeverCaughtUp` stalled for 60 s. The first guess, a configuration change that never completes, was wrong. A loop of the test in eight JVMs on three cores
stalled once in about 1,000 runs: the test stopped a voter before the third one had received any entry, and Ratis 3.2 ignores the vote of an empty log once the candidate has committed something. That guards against an erased disk.
It stays, and is a known issue. The tests now wait for each founder's first entry.

**Ephemeral ports.** The same loop once failed to bind a port that it had found free. Each test of real voters now has its own loopback address.

**Saturation.** With transactions in their load, the 14 fault jobs together put 570 threads in the run queue. Three missed a timeout of 60 s: one still moved leaderships, one had a lagging group before its first fault,
and one did not demote a paused node, probably because its peers were as slow. The tests are unchanged. A fault job now starts after every five other jobs. The run queue then stayed near 200, all 14 passed,
and 117 jobs took 1,182 s, of which `simulation` took 1,160. Their sum was 15,112 s. Since that job gets only idle CPU time, the slots went from 15 to 12 on 32 cores.

**A test without a precondition.** `GatewayFailureIT` froze a gateway as soon as the device had a QoS 2 command, and reconnected without client-side state. If the PUBREC was not committed yet, the correct resend looked like
a duplicate. The test now waits for the end of that exchange.

**A worker that rejoined too late.** `ExactlyOnceConnectIT` killed the successor before the thawed worker had rejoined. That worker's task had rightly been fenced, it got its old assignment back, and Connect does not restart a failed task.
The test now waits until the group has both workers, which revokes that assignment. A second model read the log and the change, and found it as strict.
