package io.stillframe.range.state;

import io.stillframe.raft.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Committed entries of one range, in order. Only the last may be a control entry.
 *
 * @param absorbed the frozen right range, if the last entry is a merge
 */
public record ApplyTask(
        RangeState state, List<Entry> entries, @Nullable RangeState absorbed) {}
