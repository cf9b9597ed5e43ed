# With two authorities, `cert create` made pairs that nodes refused

**Found by** the tester of clients, in 0.5.0.

**How it showed.** While `ca.crt` held the old and then the new authority, `cert create` exited 0, and no node accepted its
pair.

**Cause.** It signed with the new key in the name of the file's first certificate.

**Fix.** It takes the certificate that belongs to the key, and refuses if there is none.

**Tests.** `TlsTest.ofTwoAuthoritiesTheOneWithTheKeySigns`.

**Cost.** None.
