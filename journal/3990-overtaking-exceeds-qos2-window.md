# After an overtaking, a reconnect exceeded the QoS 2 window

**Found by** a model tester, as a regression of [entry 3803](3803-blocked-sources.md). A command waited for its transaction, 20 QoS 2 messages overtook it, and the connection broke before their PUBRELs.
After the commit and the reconnect, the command came first. A Mosquitto bridge acknowledged and discarded it, and `mosquitto_sub` exited and lost the 20 messages.
An entry that a rule denies had the same defect, by a module test, and its code is that of the last release.

**Cause.** A device keeps its QoS 2 exchanges across connections. A new connection counts the entries in order, so it sent the withheld one before it had counted the later ones.

**Rule.** A QoS 2 entry is sent only if the window has room for it and for every earlier unfinished entry. Then no resend in order exceeds the window.

**Fix.** `Receiver.hasRoomFor` counts the withheld entries of both kinds against a QoS 2 message. QoS 0 and 1 messages overtake as before, since a device keeps no state for them. No format changes.

| Option (reasoned) | Verdict |
|---|---|
| Withhold only QoS 1 entries | The tester showed the same loss with a withheld QoS 1 command. |
| Keep one slot free | The second withheld entry exceeds the window. |
| Send the PUBRELs first | It misses the exchanges whose PUBREC was lost. |
| Count the later started entries at the reconnect | After a crash, the whole inbox counts as started, and a withheld entry equals a sent one. |

**Cost.** Each withheld entry shrinks the QoS 2 window by one. Once they fill it, QoS 2 messages wait for a blocked source, and pass denied entries one at a time.

**Tests.** `BlockedSourceTest.shouldKeepQos2WindowAfterReconnectBehindBlockedSource` and `WithheldDeliveryTest.shouldKeepQos2WindowAfterReconnectBehindDeniedMessage` fail without the fix.
`shouldKeepSmallQos2WindowWhileShardsOvertakeEachOther` checks at random that small windows stall nothing.

## Still open

`denied-messages-exceed-qos2-window`: if the denied entries alone fill the window, the one exchange that passes them is one too many after a reconnect.
The rule without that exception was tried. It stops all messages of such a device until the rule returns or the denied ones expire, which may be never.
A full fix must log which entries were passed unsent, before anything overtakes them. `WithheldDeliveryTest.shouldKeepQos2WindowThatDeniedMessagesFill` is the expected failure.
