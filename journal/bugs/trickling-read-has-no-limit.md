# A read that passed the SDK by had no limit on its time

**Symptom.** Found by reading, before any release. The SDK gives an attempt 120 s. A read through `S3Shortcut` went on for as long as the store sent a byte every 15 s, so a restore
could wait hours for one bad connection, where a second would have served it.

**Cause.** It looked at its deadline only between parts of 128 KiB, and never while it waited for the headers.

**Fix.** A timer aborts the request, as the SDK's does. The SDK is then asked. This costs one timer for each read of a bucket's data, and none on a client's path.

**Tests.** `S3AnswersTest.aReadThatPassesTheSdkByIsGivenUpInTheTimeOfAnAttempt` failed before.
