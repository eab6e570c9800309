# A forming group was saved without a protocol

**Problem.** Simulator seed 21 crashed a node once it had the fault `SILENT_SITE`. An outage during a classic group's first join extended its members' sessions,
and their deadlines were saved, with no protocol. Every later coordinator threw when it loaded the group.

**Rule.** A group is first saved with its first generation. The check of timeouts now follows it, as the removal of a member already did.
The loader also accepts such a record, because a build of cluster version 2 can write one (`CoordinatorFailoverTest`).
