# Each opening of a bucket asked for new credentials

**Found by** a model that tried other systems' public failures on 0.7.1. Three backups took 19 sessions of an hour, and none completed while the token service was down.

**Cause.** Every opening made its own provider.

**Fix.** A process shares one for each profile. Keeping it for ever would miss rotated keys, and stay with a fallback such as the machine's role. So it is replaced when the AWS files change, or when its credentials are refused and a new one has others.

**Test.** `SharedCredentialsTest`.
