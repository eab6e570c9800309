# A moved node's health advised `accept-loss`

**Found by** a model tester. Its peers named `set-address`, but the node itself took them for absent.

**Cause.** Peers close its connections without a reason.

**Fix.** The node compares its address with the one in its saved metadata. If they differ, it has not registered and no voter is connected, it reports `node_incompatible` with the command.
While any node is refused, health advises neither `accept-loss` nor `start-without`.

**Test.** `DeclarationIT`. Real processes without the fix gave the advice that it excludes.
