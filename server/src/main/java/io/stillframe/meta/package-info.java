/**
 * Membership, settings, the directory of ranges and the GC threshold. Everything here runs on a node's control loop,
 * and none of it is on the path of a read or a write.
 */
@NullMarked
package io.stillframe.meta;

import org.jspecify.annotations.NullMarked;
