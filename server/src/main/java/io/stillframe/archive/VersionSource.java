package io.stillframe.archive;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Versions in order, whose next key is known without loading its value. It is of no use after a call has failed. */
interface VersionSource extends Iterator<Version> {
    /** Null at the end. */
    @Nullable
    Key peekKey();

    @Override
    default boolean hasNext() {
        return peekKey() != null;
    }

    default void requireNext() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
    }
}
