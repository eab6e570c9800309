# A resumed node executed an abandoned HTTP deletion on a newer stream

**Found by** a model tester, on real processes, in 7 of 7 runs. Settings, revocations and publishes were also applied after later ones.

**Cause.** No route checked whether its client was still there.

**Fix.** Before the handler of any request but GET, the listener reads the socket once more. If the input has ended, `ClientProbe` sends the response's first byte, and 0.5 s later its second, which fails if the client has closed the socket.
Refusing every ended input was rejected, because a client may end its output and still read.

**Cost.** A timer of 1 ms per such request, and 0.5 s for a client that has ended its output.

**Left.** The check sees only a close that has arrived, and is not repeated if the node is paused within the handler.

**Tests.** `HttpApiTest.shouldDiscardChangeWhoseClientHasClosedItsSocket` failed before the fix; `shouldApplyChangesWhoseClientHasOnlyEndedItsOutput`.
