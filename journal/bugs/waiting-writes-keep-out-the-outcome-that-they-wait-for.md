# Waiting writes kept out the outcome that they waited for

**Found by** the `repair` scenario, in a seed whose nodes have room for one request of each kind.

**How it showed.** On a healthy cluster, a scan waited 2.2 s at a held key, and so outlived a retention of 2 s. The range's inquiries about the hold were refused as `OVERLOADED` all that time.

**Cause.** A node admitted outcomes and inquiries as small writes. Writes and prepares that wait for a held key keep their room, and so
does an outcome that waits for its sums. So once that budget was full, the requests that would have emptied it were refused until the others timed out.
The nodes' own clients already kept prepares and outcomes apart, but the receiver did not.

**Fix.** Outcomes have a backlog of their own, and so have inquiries, which wait for no hold. Together they can take 1% of the heap
beyond the budget for requests. A coordinator's reads, which can wait for holds too, no longer share a client's window with its inquiries.

**Test.** `BacklogsTest`. The change to the windows has none.
