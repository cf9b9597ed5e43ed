# Revoked certificates

## The problem

In 0.7.1 a certificate that its authority had revoked still read data. After a role's key leaked, the only remedy was a new authority.

## Options

| Design | Why it lost |
|---|---|
| The JDK's `PKIXRevocationChecker` | It refuses every certificate once the list is past its next update, which Vault sets to three days. One missed copy, or a wrong clock, would then stop the whole cluster. It also follows distribution points and OCSP over the network, inside a handshake on a loop that carries traffic. This is from its documented behaviour; we did not build it |
| Close connections after the handshake | A request in the same packet could be read first |
| **The JDK's `X509CRL.verify` at each load, and `isRevoked` in a checker of its PKIX path validation** | |

An overdue list still revokes what it names, and `status` warns. A file that is empty, cut or signed by a stranger is refused like a half-copied certificate, so it takes no revocation back.
The check that already closed connections of a removed authority also closes revoked ones, and covers resumed sessions, whose handshake checks no certificate.

`cert revoke` makes such a list for the built-in authority. It is due again only when that authority expires, since nobody runs a timer for it.

## Tried

With Vault 2.0.1 as the authority, and both ECDSA and RSA keys: a `redis-cli` that was incrementing a key lost its connection within five seconds of the new list's arrival, and could not connect again.

A second reader found that `cert revoke` took only the first certificate of each file, and reported success. It now takes all.
