# Idle sockets without a certificate failed the health checks

**Found by** the tester of suspicions about the edges, in 0.5.0.

**How it showed.** 300 silent sockets on the HTTP port made `/healthz`, `/readyz` and `/metrics` fail for everyone.

**Cause.** A connection took one of the port's places when it was accepted. The Redis port did the same before its handshake.

**Fix.** On all three ports a connection first waits in a `Lobby`, where the oldest gives way to a new one. It takes a place
only once it has spoken.

**Tests.** `SiteTest.silentSocketsDoNotFailTheHealthCheck`, `GatewayTlsTest.silentSocketsKeepNoClientOut` and `LobbyTest`.

**Cost.** A lock for each new connection.
