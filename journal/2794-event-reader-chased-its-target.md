# The simulator's event reader never reached its target

**Found by** the simulator: seed 32 on d1b179dd was still reading delivery events after the limit of 10 minutes.

**Cause.** The reader took the current commit offsets as its target at every call, while probes kept causing events. The wait also asked again after a success, which raised the target once more.

**Change.** The target stays until it is reached, and the first success ends the wait. Every event that was committed when the wait began must still be read. The second change alone did not end that seed within 70 s of real time.
