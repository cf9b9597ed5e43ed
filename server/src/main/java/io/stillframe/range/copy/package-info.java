/** Building a replica from another's data: snapshots, in Raft's words. */
@NullMarked
package io.stillframe.range.copy;

import org.jspecify.annotations.NullMarked;
