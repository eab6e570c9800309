# Sites and network faults on one machine

A silent site, a lossy link and a cut link had only been measured with ad hoc scripts or on many machines. Each had to become one benchmark
command that also runs against an earlier release.

| Option | Result |
|---|---|
| `tc netem` | The test machines' kernel lacks it. |
| A namespace per node, and a TUN relay for the delay | Not built. It copies every byte twice, and an earlier release's `onelog local` listens only on 127.0.0.1. |
| Identify connections by port, with `ss` | The previous `--fault partition`. It cannot tell who opens a new connection, so it blocked all of them. |
| A group id per node, copied into the conntrack mark during the handshake | Chosen. It needs no knowledge of a release's ports or configuration. |

Packets are delayed in a netfilter queue. Only their ids reach the benchmark, which accepts them in batches every 0.25 ms.
The kernel has the `NFQUEUE` target of iptables but not the `queue` statement of nft, so both tools are needed.

A SYN is not delayed or dropped, because its server is known only from the answer. A connect is therefore half a round trip too fast.
