# Where the time goes at full size

## Questions

Each was written down before its cluster started. One machine has no network and holds under half of the devices, so it can answer none of them.

1. On the same machines, how do e9580596 and main differ in `fleet`'s latencies, a site's loss and the fleet's return, and which waits remain? How much of each tail is the machines' own? (264 cores)
