# Shared budgets by principal

**Rule.** One principal's use of a shared budget must not keep another from its first request.

| Budget | Change | Remains |
|---|---|---|
| HTTP bodies | A user who holds nothing waits in turn, for half of the request timeout. It takes the room of uploads that are over 2 s old, the largest holder's first, whose connections are closed. | About ten users who stall together outlast that wait. |
| Password hashes | Addresses take turns, and so do the names of one address. Each pair gets one check beyond the limit of 64. An authenticator gives the thread one hash at a time, so loops take turns too. | A flood with its victim's address and name, or with over 256 names at once |
| Session memory, among leaders | `GrowthWindow` holds new requests while a shard's uncommitted growth exceeds its equal part of the free memory. Each shard can overshoot by one request. | A leader whose node is catching up in other shards |

A reserve per user was rejected for bodies: 256 connections with 4 MiB each are 1 GiB. Charging received instead of announced bytes only makes the holder send all but one.

Skipping the hash for unknown names would end floods of invented names, but would tell every caller which names exist. Over MQTT a flood can tell that already,
because a device's password needs no hash. Hashing those too would let a fleet with wrong passwords block the users behind the same load balancer.

Only a static division of session memory among shards would be exact: once one shard may borrow, the others overshoot within their own parts. With the smallest heap and 48 shards
a part is 0.7 MB, so a will of 1 MiB, which fits today, could never be admitted.

## Not changed

`one-client-fills-share` stays open. Groups and producers have no owner in their stored formats, and sessions no sum by principal. A lower limit for the largest holder would also cut the capacity of a fleet that shares one login.
