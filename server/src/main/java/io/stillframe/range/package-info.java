/** The replicas on one node: replication, leases, splits, merges and transfers. Mechanism only, no policy. */
@NullMarked
package io.stillframe.range;

import org.jspecify.annotations.NullMarked;
