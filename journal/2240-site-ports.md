# Kafka clients stay in their own site

## Problem

With three sites and one of them silent, devices' acknowledgments recovered in about a second, but over a third of the commands waited 30 s.
A stock Kafka client has a connection to every leader, and gives a request up only at `request.timeout.ms`. No response from another node
can shorten that. So a client must have no request in flight to a site that may go silent.

## What clients do

Read in the sources of kafka-clients 4.4.0 and of librdkafka.

| Behavior | Consequence |
|---|---|
| Java's `leastLoadedNode` prefers a connection with nothing in flight, and without a connection takes a random node of the last Metadata response. A producer's first `send` therefore connects to a random node. | The node that answers Metadata says nothing about the client's site. That idle connection then attracts every later Metadata request. |
| librdkafka prefers its most recently used connection, and drops brokers that a response omits. | It stays in its site by itself, but forgets any fallback that is not listed. |
| Both ignore metadata with a lower leader epoch, and accept another leader in the same epoch. | A stand-in can be named in the actual epoch, and can change without an election. |
| Java follows a KIP-951 hint with a newer epoch, and adds the hint's endpoint. | Hints must be translated. Those in forwarded responses are removed. |
| Only Java 4.0 and later bootstrap again by default. | A client must know nodes outside its site. |

## How a node learns the client's site

| Option | Result |
|---|---|
| The site of the node that answers; list all nodes | Rejected on paper: the client moves to a random site at its first refresh. |
| The same, but list only that site's nodes | Rejected on paper. With one node per site a client knows one broker, and Java 3.x never recovers from its loss. A bootstrap list with other sites would choose the site at random. ListGroups would miss groups. Existing clusters with racks would change their behavior. |
| The client's address or id | Fails behind NAT and on loopback, or is no stock client. |
| **A port for each site on every node** | Chosen. Every node gives the same answer, all nodes are listed, and the ordinary port is unchanged. It costs one setting. |

The idle connection to another site remains, so that node closes it after 2 s. A client that has started within those 2 s can still lose a Metadata
request to a silent site. It keeps producing and fetching meanwhile, because its stand-in does not change and hints carry the new epochs.

Omitting leader epochs would have spared consumers a validation after each failover. But the epochs are what makes a consumer notice an accepted loss or a
topic that was created again, so they stay.

## Forwarding

Produce is forwarded between shard loops, batch by batch, because order is a property of a shard's queue. Everything else is forwarded as a Kafka request to the
ordinary handler, so no handler has a second implementation. Only batches with a sequence are sent twice: a producer with `retries=0` must never get a duplicate.

A follower asks its leader for the range of offsets on every Fetch. That costs two round trips between sites per response. Kafka's followers report their own
high watermark instead, which is a false end of the log when they lag or are cut off.

The simulator found one mistake. A node that had started on an erased disk answered a forwarded request before it knew the cluster version, and stopped. Such a boot now
drops the requests, and their senders repeat them when the node's incarnation changes.

It found a second one later. A member whose site node froze was expired by a coordinator that had not changed, and so had not restarted its timeout. The loss of a node
with site ports now restarts all timeouts. Reviewing that showed that a cut link to the coordinator would expire a member too, so a third node relays.

## Measurements

One 32-vCPU machine, `scripts/benchmark dense --nodes 6 --sites 3 --response-timeout 3 --fault silent-site --kafka-defaults`, alternating runs, all with a clean audit.
The wait is the longest of a command to a device in a surviving site.

| Load and fault | Clients | Wait, s | Consumers within their gate |
|---|---|---|---|
| 100,000/s, 33 s of silence | Ordinary port (7d230225) | 30.3, 30.2, 30.2 | Only after the fault |
| | Site ports (84035c3a) | 1.38, 1.28, 1.36 | After 6 s, with the lost site's devices |
| 200,000/s, 12 s of silence, in the controller's site | Ordinary port with `client.rack` (e46a6c3c) | 18.9, 15.7, 15.8 | Never |
| | Site ports (6d83b025) | 2.33, 1.56, 1.67 | Never |

At 200,000/s the machine was overloaded in both variants, with up to 12.5% steal time, so those runs say little about consumers. They do show that follower fetch alone
does not help a producer, which waits until the site returns. At 100,000/s the brokers took 6.8 to 8.1 cores with site ports, and 7.4 to 8.6 without.

Serving Kafka from the gateways was not built or measured. A gateway has no replica, so every group would pull its records from the leaders: with five groups
and three sites, 3.3 copies of the stream between sites where followers need none. A node without replicas does exactly that today.

## A frozen node of the client's own site

A Java producer with 200 records/s continued after 3.33 to 3.35 s with `request.timeout.ms=2000` (four runs), and after 2.83 to 2.87 s with 1500 (three runs), which the
docs therefore recommend. On the ordinary port it took 2.1 s with 2000. The cause of the further 1.3 s is not known. Having healthy nodes prompt a Metadata refresh was
rejected on paper: the client may send that request to the frozen node.
