# A TLS close without FIN held the next connection for 5 s

Found by a tester who reviewed the fixes to connections, access and TLS (a model). A device sent `close_notify`, left its TCP socket open, and connected twice more.
The third connection's PUBACK took 4.5 to 5.6 s, and the second one's QoS 0 message was lost for 7 of 8 devices. With a FIN, none was.

**Cause.** The gateway answers the alert and waits up to 5 s for the FIN. A takeover counted that closed input as unhandled packets,
so the first drain used all of the time that the second one has.

**Fix.** A drain asks `Connection.hasUnreadInput`, which is false once a TLS connection has delivered everything before the alert.

**Test.** `TlsListenerTest.shouldReportNoUnreadInputAfterClosureAlertWithoutFin`.
