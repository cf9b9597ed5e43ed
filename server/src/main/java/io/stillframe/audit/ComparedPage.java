package io.stillframe.audit;

import io.stillframe.archive.format.StateHash;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * What a range's voters held in one span at one timestamp.
 *
 * @param hashes of the voters that answered
 * @param scannedBytes what this node read
 */
record ComparedPage(RangeDescriptor range, Span span, long asOf, Map<Integer, StateHash> hashes, long scannedBytes) {
    boolean differs() {
        return hashes.values().stream().distinct().count() > 1;
    }

    /** Whether every member answered. A learner never does, and may have been copied from a wrong replica. */
    boolean isComplete() {
        return hashes.size() == range.members().size();
    }

    boolean endsRange() {
        return !span.endsBefore(range.span());
    }

    boolean hasSeveralKeys() {
        return hashes.values().stream().anyMatch(hash -> hash.contents().keys() > 1);
    }

    /** The voters that are in a majority, if there is one. */
    List<Integer> right() {
        int majority = range.voters().size() / 2 + 1;
        return hashes.keySet().stream()
                .filter(node -> Collections.frequency(hashes.values(), hashes.get(node)) >= majority)
                .toList();
    }
}
