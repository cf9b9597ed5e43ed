/**
 * Membership, settings, the directory of ranges and the GC threshold. Everything here runs on a node's control loop,
 * and none of it is on the path of a read or a write. This package is the face that jobs and commands use;
 * {@code agent} is every node's part, {@code leader} the metadata leader's, and {@code placement} its decisions.
 */
@NullMarked
package io.stillframe.meta;

import org.jspecify.annotations.NullMarked;
