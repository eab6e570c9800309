# Distinct names in the same hash slots could stall a Kafka loop

**Found by:** a reviewer (a model), in the code; see entry 41.

**Symptom:** Outside a node, the codec's collection for CreateTopics had not finished adding 9,000 names from 100 slots after nine
minutes. Random names took 0.1 s.

**Cause:** The table resizes at its last element, in time that is cubic in the length of a cluster. `RepeatedKeyCheck` counted only equal hash codes.

**Fix:** It also computes the clusters, with the codec's hash codes, and closes the connection above the cost of about 740 equal keys.

**Cost:** Thousands of consecutively numbered names in one Produce or administrative request can collide enough to be refused too.

**Test:** `RepeatedKeyCheckTest`.
