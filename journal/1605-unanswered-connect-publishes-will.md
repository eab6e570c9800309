# The will of a CONNECT that got no CONNACK is published

**Found by** the developer (a model) of [the fix that withholds the refusal](1572-isolated-refusal-publishes-will.md).

**Cause.** The shard commits the CONNECT, and its gateway is cut off before the answer arrives. After the grace period, the shard publishes the will.

**Open** as `unanswered-connect-publishes-will`. Take the last message that the shard needs from the gateway before it would publish the will. If that message follows CONNACK,
a crash between the two loses an accepted connection's will. If it precedes CONNACK, a crash between the two publishes the will of an unanswered CONNECT. No protocol avoids both, and Onelog keeps the will.

**Test.** `RefusedConnectTest.shouldNotPublishWillOfUnansweredConnect` is expected to fail.
