# The privileges of a node's key

**Problem.** [Any node's key gave full control](1401-node-key-grants-full-control.md). Gateways are many and face the internet, so theirs is the likeliest to leak.

**Rule.** With TLS, each frame has a privilege: full, gateway or none. A gateway sends only types that implement `GatewayMessage`, some of which also check their contents.
A new type is refused by default. Ratis's calls are messages like the others, so the same check covers Raft.

## Where the privilege comes from

| Source | For | Against |
|---|---|---|
| The registered role | It covers the keys of existing clusters | The key's holder states it. A node without an image, such as one with an empty disk, cannot know it. An unused key can register any role. |
| The certificate, `urn:onelog:gateway:ID` | It needs no state, so it holds from the first frame | Existing keys stay valid until they expire, and older builds refuse the URI |

Neither suffices, so the lower of both applies. A registered gateway cannot register another role, or the first source would mean nothing. That makes privileges only fall,
so a node may use its saved image from its first frame on. A process whose messages are dropped gets a `KeyRefusal` and stops with the reason, instead of waiting for ever.

Without TLS nothing is checked, because any process can claim any id. The registered role counts from cluster version 4 on, since an older gateway submits commands for its HTTP clients.

## What a gateway lost

| It needed | Options | Choice |
|---|---|---|
| Any command, for its HTTP API | Forward the request with its credentials; redirect | A 307. A client certificate and a login token cannot be forwarded as proof. |
| Password hashes, for MQTT users and `/metrics` | Send the password to a storage node; send its hash | The gateway gets the salt and hashes, and another node compares. A login flood then costs storage nodes no hashing, and no password crosses the cluster port. |

The comparison asks the nodes in turn and needs no quorum. Each answers 1,000 a second per gateway, which bounds the guesses with a stolen key.

Reading the allowed handlers found one more path: `QueryClient` took an answer from any node, and its ids are consecutive. It now checks the sender.

**Kept.** A gateway's clock reports. When all storage hosts have rebooted, a gateway that kept running is the only evidence of the [elapsed time](2041-elapsed-time.md).
So a stolen key can falsify that time, and the manual says so.

**Cost.** One hash lookup per frame and one byte per relayed frame. A frame holds a batch of readings. This was not measured.

**Tests.** `NodePrivilegeTest` and `GatewayPrivilegeIT`. Random seeds now identify the nodes, and `NodePrivilegeChecker` fails a seed in which a gateway's own message is dropped.
200 seeds passed, 45 of them with a rolling upgrade from version 3.
With `VoterQuery` unmarked, both seeds that ran failed. Four real processes with TLS also went from e9580596 to version 4, with one rollback and without load:
at each step a user was created through the gateway and published there.
