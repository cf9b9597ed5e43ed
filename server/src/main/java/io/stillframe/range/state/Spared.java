package io.stillframe.range.state;

import io.stillframe.protocol.RangeDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is to be left of a replica that is erased.
 *
 * @param remnants in key order
 * @param tail that of its log. A remnant that is divided has its own in the store
 */
public record Spared(
        List<RangeDescriptor> remnants, @Nullable Tail tail) {
    public static final Spared NOTHING = new Spared(List.of(), null);
}
