/**
 * A load generator that checks every answer. It reaches a store only through {@link io.stillframe.workload.Driver},
 * its memory does not grow with the number of keys, and an open-loop request is timed from when it was due.
 */
@NullMarked
package io.stillframe.workload;

import org.jspecify.annotations.NullMarked;
