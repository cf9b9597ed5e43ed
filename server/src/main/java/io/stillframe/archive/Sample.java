package io.stillframe.archive;

import io.stillframe.archive.format.StateHash;
import io.stillframe.protocol.Span;

/** What a majority of a range's voters held in a span at a timestamp, while none held anything else. Timestamps before their cluster's birth count as that. */
public record Sample(Span span, long asOf, StateHash hash) {}
