# An expired certificate opened new connections

**Found by** the tester of suspicions about the edges, in 0.5.0.

**How it showed.** A fresh handshake was refused, but connections that resumed the client's last TLS session were let in, and
wrote.

**Cause.** A handshake that resumes a session checks no certificate.

**Fix.** `Tls.roleOf`, which every port asks, refuses a certificate that has expired.

**Tests.** `TlsTest.aSessionWhoseCertificateHasExpiredHasNoRole`.

**Cost.** One look at the clock for each connection.
