# Where the time goes at full size

## Questions

Each was written down before its cluster started. One machine has no network and holds under half of the devices, so it can answer none of them.

1. On the same machines, how do e9580596 and main differ in `fleet`'s latencies, a site's loss and the fleet's return, and which waits remain? How much of each tail is the machines' own? (264 cores)
2. Side by side with e9580596, what do the merged changes gain? (264 cores)
3. Which limit does the whole of `grid` meet once session frames are forwarded? With three times the device machines, how fast can the brokers resume `fleet`? (872 cores)
