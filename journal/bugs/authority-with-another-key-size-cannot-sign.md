# An authority could not sign beside one with an RSA key of another size

**Found by** reading, before 0.6.0 was released.

**How it showed.** With two RSA authorities in `ca.crt`, of 2,048 and 3,072 bits, the second one's key found no certificate:
"Bad signature length".

**Cause.** A key is matched by signing and verifying. Java throws for a signature of the wrong length, and does not answer no.

**Fix.** That counts as no match.

**Test.** `TlsTest.aKeyFindsItsCertificateBehindOneWithAnRsaKeyOfAnotherSize`.

**Cost.** None.
