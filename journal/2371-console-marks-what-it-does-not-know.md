# The console marks what it does not know

**Found by** a model that used the console in a browser while nodes hung and died.

**Rule.** What the page shows is current and complete, or the page says how it is not.

| Display | Cause | Fix |
|---|---|---|
| A panel froze under a selection | The update was dropped. | It is deferred, and the panel is marked as paused. The health and a stale session override a selection. |
| "connected" while the node hung | Only the overview had a stale timer. | `Panel` has one, and shows the state as unknown. |
| Log out left everything on screen; an ended login left its title and lookup | Log out waited for the node and a reload. The other path cleared three elements. | Both clear every panel and form at once, and cancel the login's requests. |
| A resumed node blamed its peers | Its queries had timed out during its own pause. | Bad health after a stall needs a second answer. A node that reaches no peer is shown as isolated. |
| 0 records/s | Rates summed the nodes that had answered. | A total needs every node that is not dead. |
| 20 pending commands | The API had no paging. | `pending_start_index` |
| Payloads cut inside an emoji | The cut counted UTF-16 code units, and joiners were escaped. | The preview ends at a grapheme boundary, gives the size, and opens. |
| Advice to drain a node that was down for 2 s | `nodes_dead` predates the [automatic repair](../docs/operations/maintenance.md#replace-a-dead-node). | It names `cluster.repair_delay` and no drain. This reverses [507](507-health-omits-drain-of-dead-node.md). |
| Broken names, overflowing tables | Code could wrap anywhere. | It wraps beyond 64 characters. On a phone, a row is a block. |

Discarding every slow answer was rejected: a frozen peer makes each answer slow, and the page would never show it.

**Latest records of a key.** The read API searches only forwards. The console searches the last 4,096 offsets of each shard, and widens that eightfold until it has 20 records,
has reached the start, or has used 10 s. A window that is cut short is discarded, because its records are not the latest. These panels load on request and state their time, because a search
every 2 s from each open tab would load the leaders.

**Tests.** `ConsoleIT` drives Chromium through each row. It freezes the console's node with SIGSTOP, and injects the view of an isolated node into a response.
