# Applications that had every place kept out joining nodes and operators

**Found by** the tester of the fixes to the guards, before 0.6.0 was released.

**How it showed.** With 2,048 open files and 216 Java clients, a node with a replaced disk could not join until the clients
left. Without TLS, `stillframe status` said that no node serves.

**Cause.** The new limit on native clients took every caller with the node role and no id for an application. A joining node
has no id yet, and without TLS the command line has that role too.

**Fix.** The hello ends with a field that says whether the caller is an application. It counts only for the node role, so a
`read` or `write` certificate gains nothing by it. 0.5.0 ignores the field, and its own callers are still judged by their id.

**Tests.** `ServerConnectionTest.joiningNodesAndOperatorsGetInWhenApplicationsHaveEveryPlace`, and the test after it.

**Cost.** One byte in each hello.
