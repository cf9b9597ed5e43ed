# A source stops for its successor

**The problem.** A source and its promoted standby both took payments. In the usual case the source's site comes back hours later, its nodes start by themselves, and some clients still have its addresses.

**The design.** `declare-successor` already left a claim in the collection. The metadata leader now reads the next claim's name there every 10 s, which is one request for each collection. On a claim it closes the cluster,
with the fence that a switchover uses. So there is one closed state, one warning and one `reopen`.

## Which claims count

After a failback or a `reopen`, the old claim is still there, and must not stop the cluster again.

| Option | Why it lost |
|---|---|
| Compare the time of the declaration with that of the reopening | Those are two clusters' clocks |
| Withdraw the claim on reopening | A promotion with `--at-once` must work without the collection, and a drill would withdraw a real claim |
| Count only claims whose fork is later than the reopening | Both times are the source's own, but a second declaration by the same successor would stop nothing |
| **That, or a claim that was not there at the first look after the reopening** | |

All were reasoned. The first look is within 250 ms, and its result is a row of the metadata group. A share that is not mounted has no claims, and the old one would later seem new. So the row has the collection's id.
`reopen` takes that look before it opens. One gap is left: if the collection is out of reach then, a claim of an old fork that is made before the first look succeeds is taken for an old one. Declaring again ends it.

That rule alone let [a late claim](bugs/late-claim-closes-the-source.md) close a source after the way back. So no claim counts whose fork is before the cluster's last birth.

## When the metadata leader cannot look

In 0.8.0 only it looked, so a source served on without a metadata majority, and for the first moments after a start. That start is the usual case.

| Option | Verdict |
|---|---|
| Every node looks every 10 s | Sixty times the requests, for nothing on almost every day |
| **A node looks as it starts, and when the leader does not say that it has read every collection** | It asks the leader every 10 s. The collections and the dismissed claims come with the settings |

A node that finds a claim shuts only its own door, and looks on. Closing the cluster stays the leader's commit.

The same times show a later successor that a rival's claim has had its day, so failing over a second time needs no `--take-over`.

## Clients that follow restores

Such a client stays while any node of its own cluster answers. A closed cluster answers, so at first the client stayed there for good, and was refused. A closed node now counts as silent, and its refusal makes the client dial its other addresses.

## What it is not

It is no lease. A source that cannot reach the collection serves on. Requiring the collection for service would make every outage of the bucket an outage of payments.
For the same reason a node that starts waits for its first look for 5 s at most, and not at all beside a leader that has been watching.

The fault test used to declare its second cluster beside the running source, to read the answer. It now takes a declaration back, which gives the same answer.
