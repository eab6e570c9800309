# The systemd unit took no stop lease

**Found by** a model tester: with the shipped configuration, `ExecStop` gave up silently after 31 s, and a second restart ended the quorum.

**Cause.** The hook called 127.0.0.1, HTTP listened on the host's name, and the route accepts only loopback clients.

**Fix.** The hook asks `ss` where `$MAINPID` listens, and connects there from a loopback source address. It falls back to plain HTTP, and logs when it gives up.
Accepting the host's own addresses in the route was rejected, because a proxy on that host would pass anonymous requests. The hook also works with earlier builds.

**Test.** `ProbesIT`.
