# A returned lease forgot that it was sent

**Found by** a model tester. A member received a command and left before its PUBACK. The final outcome was `expired` or `dropped`.

**Cause.** The lease returned as a new entry of the group's inbox, and `mayBeSent` came from the group's started sequence, which is always 0.

**Fix.** The member logs `MarkLeasesSent` with the end of its connection, and reports those leases. The flag stays with the group's entry, the next lease and the next member's entry.
A lease that is taken back after an accepted loss counts as sent.

**Cost.** New fields in cluster version 4: a byte per lease and per logged inbox entry.

**Test.** `FinalOutcomeTest.shouldRememberThatReturnedLeaseWasSent`. `shouldTellNextMemberThatLeaseWasSent`. `OutcomeEventTest.shouldReportLeaseThatIsReturnedToEndedGroup` had expected the false `dropped`, and now expects `unconfirmed`.
