# A split hid retained messages of `mqtt`

**Found by** a model tester. A subscriber got 8,501 of 10,000 retained messages that a new stream had taken over.

**Cause.** A child numbers its inherited changes below its base, so each seemed to precede every subscription. The scan of `mqtt` therefore dropped the messages that they had replaced.

**Fix.** The scan asks the shard that had the key at the subscription's position. That alone gave 9,035: the child also told `mqtt` to free those messages, since its log start was above the changes.
It now does so only once its log start has passed its base.

**Test.** `SplitStateTest`.
