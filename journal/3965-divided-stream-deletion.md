# Open: removing a deleted stream from its groups in several entries

A model built this for [`stream-deletion-rewrites-all-groups`](3780-producer-and-group-rows.md#stream-deletion-rewrites-all-groups).

**Attempt.** From cluster version 6, the deletion rewrote 64 groups and stored a cursor in the controller's state. The active controller then proposed an entry for each next 64.
Creating a stream of the same name first finished the removal. The expected failure in `GroupRulesTest` passed, and all 3,000 groups lost their offsets in the end.

**Why it was not kept.** These follow from the code, and were not tested:

- A group behind the cursor is judged by its members when its turn comes. If its last member leaves meanwhile, it loses its subscription, and gets no offset 0 in a stream of the same name. It could then skip records.
  Each group command would have to finish that group first.
- A topic that is deleted and created again still rewrites every group in one entry, and `GroupRules.addStream` does so once more.
- The simulator has too few groups to reach the second entry.

A delay of 0.1 s is the smaller fault.
