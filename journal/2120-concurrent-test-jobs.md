# Build once, then run every test job concurrently

**Problem.** CI took 27 minutes, and the documented command for one module about 11. Maven starts a module only after the tests of
its dependencies, so four minutes of Ratis tests in real time delayed ten modules. The first failure also hid all later stages.

**Choice.** `scripts/test` builds once without static checks, and passes a list of jobs to one `xargs` pool: a job per module, per
system test class and per six kinds of fault. A job is a Maven run with compilation switched off (`-Dtest.job`), which costs 2 to 3 s.
The static checks compile into another directory. They therefore replace no class of a running test, and no longer skip classes that `-Dquick` has compiled.

**Rejected without a trial.**

| Option | Why not |
|---|---|
| The JUnit console launcher | A second copy of each module's JVM options, environment and class path |
| `mvn install`, then one module at a time | Checkouts share the local repository. |
| A pool for each kind of job | Each needs its own sizing, and they overlap on a small machine. |
| A network namespace per job | Maven may need to download. `PortReservation` already excludes other processes. |

**First run.** 87 jobs with 5,529 module tests and 282 system tests took 945 s on 32 cores, of which other builds used 10 to 12.
Two tests failed while the run queue held 100 to 350 threads: `BenchCommandTest`, with a timeout of 1 s, and `ScaleScenariosIT`, whose follower did not catch up
within the run. Neither test was changed. `ScaleScenariosIT` no longer starts together with the 14 fault clusters, and modules that
run in simulated time have the lowest priority. The longest jobs were `simulation` (740 s), `static` (514 s), one fault job (487 s) and `InstallationIT` (471 s).

**Distance to the goal of 12 minutes.** It is missed.

| Run, on 32 cores | Jobs | Slots | Duration | Sum of the jobs |
|---|---|---|---|---|
| c52b533d, beside other builds | 90 | 11 | 1,204 s | 11,528 s |
| 63230a99, on a fresh machine | 94 | 15 | 1,085 s | |
| 47e26efe, beside other builds | 104 | 15 | 1,097 s | 13,922 s |
| With the fault jobs [spread among the others](2600-intermittent-test-failures.md) | 117 | 15 | 1,182 s | 15,112 s |
| 48f9505d: that, with fewer slots | 117 | 12 | 1,533 s | 15,797 s |

With 15 slots that sum cannot take less than 928 s. The fault jobs saturate the cores, with a run queue of 250, while the later system tests mostly wait.
More slots for those alone are untried. `simulation` takes 854 s, because its seeds run at the lowest priority beside the fault jobs.

**A small machine.** On a0cc6ad1, the 122 jobs ran one at a time on each of eight sets of four cores, with the memory of the whole machine. 117 passed. Two failed for reasons that no machine changes, and are fixed,
and the linters rejected the temporary script that pinned the jobs. `simulation` was stopped unfinished after 35 minutes. **The fault job with four secured storage nodes and MinIO failed:** `onelog node wait` timed out after a drain,
because a node was demoted just as the last leaderships returned. That is open. One set of four cores would need about five hours.
