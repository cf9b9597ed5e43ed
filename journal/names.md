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
| An option for the number of nodes | Rejected at first, as one more thing to get wrong. Added later: see below |
| Every record answers, at least three nodes, and a round of claims | Chosen at first. The claims remain |

Two nodes can both finish their claims only if they have no node in common: the second to reach a common node hears of the first, and must then ask it.
Each marks itself as claiming before it asks anybody, so at least one sees the other's mark.
With up to five nodes, any two sets of three overlap. Six nodes that DNS split cleanly in two still formed two clusters.

### Groups that DNS splits

No message passes between the halves, and each sees just what a sound cluster of three sees, so a rule that refuses them refuses that too.
We first concluded that this could not be refused, and gave advice in the manual. The proof was right and the conclusion wrong: the sound cluster can be refused as well,
until the operator supplies the missing fact. No release has promised that a shared name works. The manual of 0.6.0 tells of a list of addresses.

| Option | Verdict |
|---|---|
| Wait for the records to settle | A split can last for any time |
| Demand one node's own name in the list | Works, and stays. But it needs a restart of every node after the refusal, and some platforms give a node no name |
| `node start --nodes N` | The same restart, and a number that goes stale in every node's options |
| `init --nodes N`, and a majority answers | Two majorities may share one node, which keeps its claims in memory. If it restarts between the two, both succeed |
| `init --nodes N`, and exactly N answer | Chosen. Whoever formed a cluster first is among them, and has that on its disk. A number that is too low is caught whenever DNS shows more. Every record had to answer already |

The rule of three nodes is gone, so one or two nodes behind an alias can form a cluster again, with `--nodes`.
A list of one alias needs the number even if it shows one node, since DNS may show each group one record (`SharedNameTest`).

What is left is a list that names nodes one by one, `db1,db2,db3`, where every name leads to one machine here and to another there. The manual of 0.6.0 promises that such a list
forms a cluster by a plain `init`, and each half is exactly that. It is also how a test and a production cluster run from one set of files, where two clusters are right.
The same holds for IP addresses in two private networks. So it is an assumption in the guarantees, as is a true number.

`init` also calls each founder at the address that it advertises. A bare IPv6 address was only one way to found a cluster whose nodes cannot call each other.

## The exact rules in 0.8.0

The manual leaves these details out, since no user acts on them.

Nodes and commands turn the JVM's DNS cache off. The Java client leaves the application's settings alone, and gets past the cache by asking in
another mix of capitals. It sees a change within a second if the name has five letters or more, and within 8 s if it has two. For such short names,
set the security property `networkaddress.cache.ttl` to 0. Do so too on Alpine Linux if `/etc/hosts` overrides a name that DNS also knows, since its C library minds the case in that file.

DNS may show each node only some of a name's records, and groups that do not see each other could each form a cluster. So `--nodes` must say how many nodes you have started.
`init` refuses, and says why, until exactly that many answer, and every address behind the name does, or all of those of IPv4 or of IPv6.
It then forms one cluster, even if it runs on every node. Once there is a cluster, the number is ignored, and more nodes can join.

| The `--join` list | `--nodes` |
|---|---|
| The entry that sorts first is an IP address or a node's advertised address. Only that node ever forms a cluster | Not needed |
| Several names, each of which leads to one node | Not needed |
| Any other | Needed |

To form a cluster without waiting for all nodes, add one node's advertised name so that it sorts first, as in `--join db-0.db:7400,db:7400`.

Without `--nodes`, the first entry must lead to the same node from every machine, so it cannot be a load balancer's IP address.

With any list, `init` is refused while a founder cannot be called at the address that it advertises.

### Nodes that change their addresses

A node may come back at another IP address, behind the same `--advertise` name or with a new `--advertise`. All nodes may do so at once, if `--join` leads to their new addresses.

In a rolling restart, stop the next node once the last one's `/readyz` answers 200. After a restart it does so only when every peer that runs has reached the node,
and its replicas have caught up. It waits ten seconds for a peer that does not answer. A node whose disk is too full to catch up answers 503, and says so, until you give it room.

Also wait for as long as your Java clients' name server keeps a record. A node cannot know that they still have its old address.
The manifest for Kubernetes does both.

If a copy of a node's disk runs beside the original, the two never both vote or lead. The peers let the copy in only after their promises to the original have lapsed,
and a node that holds no promise is not ready. The original sets its data aside as soon as it can call one of them.
