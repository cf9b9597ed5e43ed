# Every local user could read the data and the S3 secret

**Found by** the tester of suspicions about the edges, in 0.5.0.

**How it showed.** Under the usual umask, a node's directory and a new collection were open to all. So was `stillframe.env`,
installed as the manual said.

**Cause.** The node kept the umask that it was given, and the manual said `-m 644`.

**Fix.** The launcher takes other users' rights out of a node's umask, and the manual says `-m 600`.

**Tests.** `LocalClusterTest.otherUsersCanReadNeitherTheDataNorItsBackups`.

**Cost.** Another user who reads a collection needs the node's group. Files that exist keep their modes.
