# Twelve documented steps failed or misled

**Found by** a model tester, who installed six secured nodes from the release archive and followed the manual.

**Cause.** Each page had been tried alone, and mostly without authentication. `InstallationIT` had its own copies of the commands, so nothing ran
one page after another on the cluster that the manual installs.

| Step | How it showed | Fix |
|---|---|---|
| The installation's test read as the group `billing` | The billing job never billed what `kcat` had committed | The group `billing-test`, which the step then deletes. Its reading is 0. |
| The manual's reading `{"kwh": 7.4}` | `Billing.java` threw at each retry, and billed no device again | Every page publishes whole watt-hours. The job reports and skips any other payload, as well as a number that could overflow the total. |
| The rules for the billing job | `TopicAuthorizationException` for its changelog | The page has all rules, and the command with TLS and SASL |
| `dispatch.py` | It took no TLS or SASL settings | It passes further arguments to its clients |
| The dispatcher's rules | `GROUP_AUTHORIZATION_FAILED`, which the example hid | A rule for `group:dispatch`. The example prints its consumer's errors. |
| The archive | It had no examples and no Kafka Streams | It already ships `examples/`, and `billing-pom.xml` now fetches the libraries |
| Three sites | The snippet could not be appended, and the steps lacked three nodes and the ports | One `sed` command, the steps for six nodes, and a row for the ports |
| A bootstrap list of one site | Billing stalled while that site's nodes were silent | The list has a node of each other site too |
| Changing the CA | No commands, and the obvious ones were refused | A procedure with `--dir tls2` |
| `OnelogShardsLeaderless` | It stays silent without the controller | The page says so, and names the two critical alerts that fire then |
| `tail --last` with a filter | It printed nothing for an active meter | The example uses `--since`. The command says that `--last` counts before the filter. |
| `objects_missing` | It outlasts the object's return | **Open**, and among the known issues. `ShardCollector` should drop a key once a read of it succeeds. |

**The bootstrap list.** Four billing jobs ran on six nodes, at one reading per second, while both nodes of their site dropped all packets for 150 s.

| List | A running job | A job that starts in the outage |
|---|---|---|
| The site's two nodes | No progress: a lag of 142 at the end | Never formed its group |
| Also a node of each other site | Caught up after about 40 s | Ran within 10 s |

When the two nodes were only killed, so that their ports refused connections, both running jobs continued.

**Tests.** `ManualStepsIT` takes the shell blocks from the archive's pages, and runs them in an operator's order on one secured cluster in three sites.
It fails with the group `billing` in the installation's test, with the former `Billing.java`, and without the rule for `group:dispatch`. `AdminCommandsIT` checks the message of `tail`.
The bootstrap list and Maven's command have no test.

**Cost.** About a minute in one job of CI. A silent node in a bootstrap list delays a client's start by its connection timeout, which the page sets to 1 s.
