# A large reply never arrived over a slow link

**Found by** the second tester of clients, in 0.5.0.

**How it showed.** A multi-get of 15 MB at 20 Mbit/s, or a get of 4 MB at 5 Mbit/s, ended in `UNAVAILABLE` whatever the timeout.

**Cause.** Only a whole frame counted as a sign of life. After five seconds the client closed the connection, and asked again.

**Fix.** The decoder reports a frame whose bytes keep arriving, and the client counts that as hearing from the node. The same
mistake lay the other way, where a ping queues behind a large request, so a node now answers such a report with a ping of its own.

**Tests.** `SlowLinkTest`, `FrameDecoderTest` and `ServerConnectionTest`.

**Cost.** One look at the clock for each read that ends inside a frame.
