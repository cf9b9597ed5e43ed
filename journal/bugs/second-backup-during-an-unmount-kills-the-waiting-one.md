# A second backup during an unmount fails the waiting one

**Found by** the second tester of the operator's tools, before 0.6.0 was released. The fix for backups that lose their folder
had brought it in.

**How it showed.** A backup by hand waited for its unmounted share. Another `backup create` began a stray collection under the
mount point, and the first job failed as deleted. Its files were never swept.

**Cause.** A job tells a stray collection from its own by the collection's id, and `markAndFindStart` drops the id that it has
claimed.

**Not fixed.** No fix was tried, and there is no test yet. The job should keep that id.
