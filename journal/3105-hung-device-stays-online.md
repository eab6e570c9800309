# Small commands kept a hung device online

**Found by** a model tester. Of 60 hung devices with a keep-alive of 2 s and 10 to 40 commands a second, up to 33 stayed online for over 12 s.

**Cause.** Any unacknowledged TCP segment counted as a backlog, so a delayed acknowledgment of the hung device's host counted as progress.

**Fix.** A backlog is 4 KiB of unsent or unacknowledged bytes, or output in the gateway's queue. A flow that keeps so much outstanding soon fills the receive buffer of a hung client.

**Cost.** A client that needs more than 1.5 keep-alive intervals for less than 4 KiB, and sends nothing, is closed.

**Test.** `InputProbeTest`.
