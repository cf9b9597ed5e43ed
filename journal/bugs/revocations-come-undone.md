# Revocations of certificates came undone

**Found by** the testers of outside services and of operations, in four ways.

| How it showed | Cause | Fix |
|---|---|---|
| A half-copied `ca.crl` let a revoked client back in | The JDK takes an end inside a PEM block for the end of the file. `ca.crt` and the chains were read alike | `Pem.readWhole` refuses such a file |
| So did a new authority's list, an older list, or a deleted file | A node knew only the present file | It keeps every revocation that it has seen, also on disk |
| A node whose chain went on above its authority took up no list | A reload validated the whole chain, which no handshake does, and a refused pair held the list back | It builds a path as a handshake does. A sound list counts whatever the pair is |
| The list of a second intermediate was ignored, and kept the node from starting | Every list had to be signed by `ca.crt` or the node's own chain | It counts, with a warning. Only a list that falsely bears a trusted authority's name is refused |

Keeping each authority's last list was the other choice. But a folder that has lost its `ca.crl` writes a later list that lacks the earlier names. The kept serial numbers
also stay few when an authority signs a new list every day.

The tester of this fix found that a new authority with the old one's name inherited its revoked numbers, as `openssl ca` reuses them. So what a root has revoked counts only while
its key is in `ca.crt`. An intermediate's counts for good, since the root still vouches for it.

While testing this, `cert create` turned out to name its own kind of root as the issuer even under another authority. It names the real one.

**Left.** A node that never saw a list knows only its own `ca.crl`, so `cert revoke` says when an authority's list is missing from that. Release 0.7.1 has no code that reads the file,
so going back to it ends all revocations. Shutting it out would take the way back from everyone with a list, so `upgrade status` and the guide say it instead.

**Test.** `RevocationTest`.
