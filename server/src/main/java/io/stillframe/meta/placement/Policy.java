package io.stillframe.meta.placement;

import java.time.Duration;

/** The settings that placement follows. */
public record Policy(int replicas, long rangeBytesMax, long mergedBelowBytes, Duration mergeAfter, boolean balance) {}
