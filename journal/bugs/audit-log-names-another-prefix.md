# The audit log named another prefix than the one used

**Found by** a tester of the audit log, on real processes.

**How it showed.** For the prefix `https://shop.example:8443/users/ann@mail.example/`, the log said `https://mail.example/`.

**Cause.** The filter that takes passwords out of URIs ran over a call's whole JSON, and over a failure's whole reason.

**Fix.** It runs over each string by itself, and keys are not strings. In a reason, a match stays if it is part of one of the call's keys.
A narrower pattern would not do: a secret key may hold slashes, so no pattern tells it from such a prefix.

**Mixed cluster.** Each node writes its own log.

**Test.** `AuditFileTest.aKeyThatLooksLikeAUriIsLoggedExactlyAndAPasswordNever`.

**Cost.** None. A key that a reason quotes, but that is not in the logged call, is still filtered.
