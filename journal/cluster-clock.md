# Cluster time follows the median wall clock

## The problem

Timestamps only need to rise in log order for answers to be right. But GC follows them, so one clock that jumps five
hours ahead would expire all history, and time can never be taken back.

## Choice

Cluster time ticks with the monotonic clock, and jumps forward to any later time in a peer's frame or a log entry. Wall
clocks come in one way only: a node moves up to the latest time that a majority of itself and its peers have reached.
The starting design had a node distrust its wall clock when "far" from its peers'. The median needs no threshold, and
also covers a node that starts with a wrong clock. This was reasoned, and is checked by simulation with jumps of hours.

## Clients never move the clock

The starting design accepts a client's timestamp that is up to a small allowance ahead. If the node adopted it, each
request could be another allowance ahead of the last: at 500 ms each, 30,000 requests would expire four hours of
history. So such a request waits until the clock gets there. Nodes adopt each other's time within one network delay, so
an honest client almost never waits.

## Limit

If most of a node's peers are wrong together, cluster time follows them forward and stays there. Answers stay right.
History expires early, except what jobs protect.
