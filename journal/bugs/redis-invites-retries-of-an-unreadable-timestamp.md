# Redis clients were told to retry a timestamp that can never be read

**Found by** testing breaks in history.

**How it showed.** A read at a former cluster's timestamp got `UNAVAILABLE`.

**Cause.** A fence that stands and one that has been lifted gave the same refusal.

**Fix.** A lifted one has its own message, which Redis clients get as `TOOOLD`. Java's code stays `RESTORING`.

**In a mixed cluster** it is `UNAVAILABLE` if the gateway or the leaseholder runs 0.7.0.

**Tests.** `ReplyTest`, `FenceTest`.
