# Names that stand for several addresses, or for changing ones

**The problem.** Version 0.6.0 dialled only a name's first address, and the JVM kept that for 30 s. Testers (models) showed two results:
three nodes with one name in `--join` formed three clusters, and a rolling restart with new addresses stopped all writes for 31 s.

## Looking a name up again

| Option | Verdict |
|---|---|
| Turn the JVM's cache off | Chosen for nodes and commands. The setting is for the whole process, so a library may not do it to an application |
| Netty's own DNS client | Not built. It is a new dependency, and ignores `nsswitch.conf` and an application's resolver, so names that work today could stop |
| Nodes tell clients the IP addresses that they see | Not built. It fails when all nodes move at once, and clients may see other addresses than nodes do |
| Call `getaddrinfo` directly | The client runs on Java 21, which has no final foreign function interface |
| Ask again in another mix of capitals | Chosen for applications. The JVM's cache is keyed by the exact text, and DNS ignores case |

The last is a trick, and has limits. A name with seven letters has a new spelling every 250 ms, but `db0` only every 8 s.
The first test used `jdk.net.hosts.file` and hung, since that resolver does mind the case. A spelling that fails is therefore followed by the name as typed.

A review looked for a mechanism to replace the trick, and kept it. An `InetAddressResolverProvider` is for the whole process, like the cache's setting.
JNDI's DNS client knows neither `/etc/hosts` nor search domains. Once the client needs Java 22, `getaddrinfo` should replace it.
The review found one more limit, from others' reports and not by a test: musl minds the case in `/etc/hosts`, so there another spelling goes on to DNS.

Without the JVM's cache, every dial would depend on the name server. So `Resolver` keeps each name's last addresses, and gives those if a lookup fails or takes over 100 ms.

A dial tries a name's addresses 100 ms apart, in random order, and takes the first that accepts. That is enough for one node's A and AAAA records.
It is not enough for a name of many nodes, since a frozen node accepts too. Clients, commands and join lists therefore also ask each address by itself.

## Forming one cluster behind one name

The old rule was that only the list's lowest address forms a cluster. That needs every node to see the same list, and a headless service's records appear one by one.

| Option | Verdict |
|---|---|
| The lowest address behind the name forms it | Two nodes can each be the lowest that they see |
| Refuse every shared name | Safe, but it is the usual way to run on Kubernetes |
| A majority of the records | Majorities of two different sets need not overlap |
| An option for the number of nodes | Decides every case, but is one more thing to get wrong. Not built |
| Every record answers, at least three nodes, and a round of claims | Chosen |

Two nodes can both finish their claims only if they have no node in common: the second to reach a common node hears of the first, and must then ask it.
Each marks itself as claiming before it asks anybody, so at least one sees the other's mark.
With up to five nodes, any two sets of three overlap. Six nodes that DNS splits cleanly in two cannot be told from two clusters.
No message passes between the halves, and each sees just what a sound cluster of three sees, so a rule that refused them would refuse that too.
Only the operator can supply the missing fact, and one node's own name in the list does that without a new option (`SharedNameTest`).

Claims are kept in memory. To lose one, the common node must restart before it has heard of the cluster, while that cluster's nodes are missing from the others' records or silent.
A name that shows a node only itself cannot be told from an alias of a lone node, so `init` is refused for both.

`init` also calls each founder at the address that it advertises. A bare IPv6 address was only one way to found a cluster whose nodes cannot call each other.
