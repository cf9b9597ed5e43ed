# Version 0.7.0 on separate machines

## The questions

One machine of 32 cores leaves three open. They were written here before any machine was borrowed.

1. **Does Larkspur's load for each node keep its promises through a backup and a frozen zone?** Sixty machines stalled for 15 s on 0.5.0, and
   six nodes on one machine never did. Twelve nodes with 2,800 ranges and 170 clients give each node the same load, ranges and connections as sixty,
   and need about 70 cores. Both 0.6.0 and 0.7.0 run there. Only if 0.6.0 does not stall are more machines needed.
2. **Does a restore's speed hold for each node as nodes are added?** On one machine they share a disk and the cores. One backup is restored into three, six and twelve.
3. **What is the main number at real size when the nodes have a network between them?** Three machines run 0.6.0 and 0.7.0 in turn, with the floor before and after.
