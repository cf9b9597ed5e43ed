# A slow link makes an online restore fetch pieces again and again

**Found by** a tester of online restores.

**How it shows.** A link gives a full of 10 MB in 40 s, and 16 connections read random keys. After 90 s the node had fetched the collection 2.2 times, and the job was at 0%. Without readers it took 45 s.

**Likely cause.** `PieceLoader` fetches 6 to 16 pieces at once whatever the link gives, so under about 0.6 MB/s a node each takes over its 10 s. The timeout fails the requests and forgets the piece, but the download goes on, and the next request starts it again.

**Open.** Time a piece out only when no bytes arrive, and keep its place until its download has ended. Fetch fewer and smaller pieces when they are slow, and have lanes wait while a request does.

**Test.** None. A simulated download cannot be slow and still move.
