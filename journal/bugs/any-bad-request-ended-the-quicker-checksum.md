# Any refusal with status 400 ended the quicker checksum

**Found by** reading `S3Uploader`.

**Cause.** It took every 400 for a store without CRC-32C. S3 also answers so for an expired token.

**Fix.** It changes to MD5 only once the same file has been accepted with that.

**Test.** `S3AnswersTest.aRefusalForAnotherCauseDoesNotEndTheQuickerChecksum`.
