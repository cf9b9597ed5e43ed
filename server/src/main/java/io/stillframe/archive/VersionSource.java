package io.stillframe.archive;

import io.stillframe.protocol.Version;
import io.stillframe.storage.VersionView;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Versions in order, whose next key is known without loading its value. A view is good until the next call. It is of
 * no use after a call has failed.
 */
public interface VersionSource extends Iterator<Version> {
    /** The next version, of which only the key may be used. Null at the end. */
    @Nullable
    VersionView peek();

    /** The next version, whole. There must be one. */
    VersionView take();

    @Override
    default boolean hasNext() {
        return peek() != null;
    }

    @Override
    default Version next() {
        return take().toVersion();
    }

    default void requireNext() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
    }
}
