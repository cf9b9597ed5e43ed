package io.stillframe.storage.memtable;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Clearing;
import org.jspecify.annotations.Nullable;

/** One change in a batch. */
public sealed interface Change {
    record Put(Version version) implements Change {}

    record Clear(Clearing clearing) implements Change {}

    record RaiseThreshold(long threshold) implements Change {}

    sealed interface ToSystem extends Change {}

    /** A null value deletes the row. */
    record SetSystem(Key key, byte @Nullable [] value) implements ToSystem {}

    record ClearSystem(Span span) implements ToSystem {}
}
