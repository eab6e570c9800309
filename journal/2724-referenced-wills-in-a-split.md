# A split copies the content of referenced wills

**Problem.** Before 0.2.0, a retained will above the quota left only a reference to its record in the table. A child inherited that reference under one of its reserved offsets,
which has no record, so new subscribers missed the will.

**Fix.** While it probes its children, the parent reads those records, and the hand-off copies their content. A table never gains a reference, so nothing is read during the pause.
The child may exceed its quota by them. A will whose record retention has deleted was lost already.

**Rejected.** A reference to the parent's offset: every reader of retained messages would need a second shard, and the child would hold the parent's retention.

**Evidence.** The focused scenario `referenced-will` failed in 12 of 12 seeds without the fix. Its first version passed, because the replay of the record overwrote the injected reference. It now asserts that the table lacks the content.
