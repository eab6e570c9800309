# The fixes of cluster version 6 at full size

**Question**, written before the cluster started. Several fixes act only at scale: the hold on expiry behind a silent gateway, paced disconnects, budgets per user, and the second queue of outcomes.
Do 2,000,000 devices still get through the loss and return of a site, a storm, and an outage of all storage nodes, with clean audits? One machine holds under half of them.
