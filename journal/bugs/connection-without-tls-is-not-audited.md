# A connection without TLS was not in the audit log

**Found by** a tester of the audit log, on real processes.

**How it showed.** Plain native, Redis and HTTP clients were turned away with no line, and were not counted as omitted.

**Cause.** Only an `SSLHandshakeException` was noted. Netty reports bytes that are not TLS, and a client that leaves midway, with other exceptions.

**Fix.** Every failed handshake is noted if the client sent anything. Netty's message is left out, since it may quote the bytes, such as a Redis `AUTH`.
A load balancer's check, which connects and closes, is not a refusal, and would use up the share of lines that all strangers have.

**Mixed cluster.** Each node writes its own log.

**Test.** `NamedUsersTest.aClientWithoutTlsIsLoggedButNotWhatItSent`.

**Cost.** None.
