# A power cut left a drill's decrypted replicas

**Found** among the known issues of 0.8.0, and shown with that release.

**How it showed.** The folder of a drill stayed after the machine came back, until another drill ran in the same place. That could be weeks later, or never.

**Cause.** Only a drill looked for abandoned folders.

**Fix.** A node and a worker do so too as they start, on a thread of their own. The lock in each folder spares a drill that runs, and other users' folders are left alone.

**Test.** `DrillFolderTest`.

**Cost.** One listing of the scratch folder at each start.

**Left.** The rows are plain while the machine is off, and after a drill by hand in a place that no node or worker uses. The cure is to encrypt a node's store with a key that is only in memory.
That is encryption of disks, a new feature.
