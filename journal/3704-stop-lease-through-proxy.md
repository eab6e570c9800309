# A local proxy or a browser could take a stop lease

**Found by** [a tester's reading](3217-open-leads.md) (a model). `POST /health/stop-lease` needed only a loopback address, and skipped the cross-site check. A lease delays other nodes' restarts by 10 minutes.

**Rule.** An address is no credential. A request that changes something passes the cross-site check, and on an authenticating listener it proves more than its route.

**Fix.** The hook creates a file with a random name in `/tmp`, which it shares with the node under systemd and Helm, and sends that name. A proxy's client cannot create one, and the node needs no secret.
Headers such as `Forwarded` were rejected as evidence, because a TCP proxy adds none.

The file is demanded from cluster version 6 on. Before that, a rollback installs the earlier hook while the newer node still runs, and a refusal would stop that node without a lease.

**Test.** `AccessAdministrationIT.shouldGrantStopLeaseOnlyToProcessOnSameHost` failed before.
