/** What nodes say to each other: heartbeats, promises, the cluster clock, and batches of messages for ranges. */
@NullMarked
package io.stillframe.range.peer;

import org.jspecify.annotations.NullMarked;
