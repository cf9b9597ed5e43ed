# One rule for every move

## The problem

Five nodes stood in zones a, b, c, a and b. Fifteen seconds after zone c's node was stopped, some ranges had two replicas
in one zone. See [the bug](bugs/a-short-stop-puts-two-replicas-in-one-zone.md). Repairs, copysets, the easing of crowded
pairs and merges each had their own idea of a good set of voters, and merges had none.

## Options

| Option | Verdict, by reasoning |
|---|---|
| Measure the best spread over all staying nodes, not over those that can take a replica now | Needed, and done. But it leaves merges, drains and shrinking unchecked |
| Move nothing while any node is away | At 1,000 nodes one always is. It would also hold up repairs |
| Never lower the number of zones | A drain of a zone's last node would never end. And five voters as 3, 1, 1 have as many zones as 2, 2, 1 |
| **Judge each move's result against the lesser of the present spread and the best to be had once all are back** | Built, as `MoveRule` |

A spread is three figures, none of which may fall: the zones, the voters outside the fullest zone, and whether those are a
majority. They compare sets of different sizes, which a sum of squares cannot. A dead voter counts only towards the
majority, so its repair never waits. The planner tries its ideas in order of urgency and takes the first that passes, so a
refused repair does not hold up a split.

## The same mistake elsewhere

| Where | Found | Now |
|---|---|---|
| Merges | The right range took the left one's voters, however they were spread | They pass the rule |
| Drains and full disks | With the zone's other node down for a moment, the replica left the zone | They wait for it. They do not wait for a node that is short of room, which may last |
| Shrinking: a lower factor, the metadata group from five to three, an abandoned move | The voter that was down went first, even as its zone's last | The range stays too large until that node is back or dead |
| Nearly full disks | A zone of nearly full nodes lowered the bar for all ranges, like one that was down | It does not |
| A move of two or three replicas | It added and removed in the order of ids, so a zone had two voters for the length of a copy | It adds in the emptiest zone and removes in the fullest |
| A repair under way when its dead node returned | It went on, and a second move undid it | It is ended if it would now cost a zone |
| `range move-lease` to a node without a replica | It dropped a voter that was down before one in the same zone | The fullest zone gives way, after any dead voter |
| Copysets | They were kept when a node changed its zone | They are made again |
| A new metadata leader | Nodes that had yet to report lowered the bar | They are away |
| A metadata leader that was frozen with its group | It counted its own absence towards `replication.dead-after` | It counts only the time in which it listened |
| A timeline's members | Every third of 21 ids, which is one zone if zones alternate | Zones take turns |
| Restores | They split, and leave the scattering to the planner | No change |

## Checks

`SpreadTest` plans for 1,000 random clusters and judges each move by measures of its own. The planner of 0.6.0 fails its
second seed. The simulator's `zones` scenario ends with short absences, and looks at the leaders' descriptors every 20 ms. It
caught the old planner in 2 of the first 20 seeds. `ZonesTest` has the cases that need a leader.

## Left

- Members change one at a time. Between adding a voter and removing its predecessor, a zone has two of four for a few
  milliseconds. Joint consensus would close that.
- A timeline that was made while a zone was away is not replaced when the zone returns. Losing most of its members costs a
  change of timeline, and no data.
- A node that is cut off from one peer is away for as long as that lasts, and never dead. A drain that needs it waits, and `status`
  names the link.
- A new metadata leader starts `replication.dead-after` afresh, so a drain can wait that long again for a dead node.
