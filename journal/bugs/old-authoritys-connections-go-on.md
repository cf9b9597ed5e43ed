# Connections outlast the authority that opened them

**Found by** the authors of TLS. It was a documented limit of 0.7.0.

**How it showed.** After the CA was replaced, whoever held a leaked certificate kept its open connections.

**Cause.** Certificates were checked only in the handshake.

**Fix.** `Tls` keeps what each open connection showed, accepted or dialled, on every port. Once an authority has been taken out, it checks them
again, and closes those that fail. So it does for a handshake that began before the change.

**A mixed cluster.** A node of 0.7.0 closes nothing. An upgraded one closes its links to it.

**Tests.** `TlsTest.takingAnAuthorityOutEndsTheConnectionsThatItOpened`; `python3 -m faults.users`.

**Cost.** The last step of replacing a CA breaks every connection that is older than the new pairs, once, those between nodes included.
