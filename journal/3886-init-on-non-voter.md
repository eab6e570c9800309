# `cluster init` reported success on a node that is no voter

**Found by** a model tester, with a gateway's configuration. The cluster never formed.

**Fix.** With `--config`, the command refuses a node that `cluster.controllers` does not name, and creates nothing. `--data-dir` names no node, so it cannot check that.

**Test.** `ClusterCommandTest`.
