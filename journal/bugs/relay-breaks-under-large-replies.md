# A relay breaks again and again under large replies

**Found by** the tester of clients.

**How it shows.** One client cannot reach a leader, and goes through another node. Its link carries 400 Mbit/s, and 40 threads get values of 1 MB. What took 6 s is unfinished after 45 s, and gets end as `UNAVAILABLE`.

**Likely cause.** `Relay` reads the leader at full speed, and closes once the queue to the caller is over its budget. The client hears no `OVERLOADED`, so it sends everything again.

**Open.** Stop reading the leader while the caller's queue is long, so that the leader refuses as it does directly. Likewise for requests.

**Test.** None, since it needs a link of limited bandwidth.
