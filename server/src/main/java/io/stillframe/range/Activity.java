package io.stillframe.range;

import io.stillframe.protocol.Span;
import java.util.List;

/**
 * The spans whose leases a node holds, by whether they may have versions in some window of time. Each list is in key
 * order, with adjacent spans joined.
 *
 * @param quiet those that have none, and never will
 */
public record Activity(List<Span> changed, List<Span> quiet) {}
