package io.stillframe.storage;

import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A page being read, and what it has used of its limits. */
final class PageBuilder {
    private final PageLimits limits;
    private final List<Version> versions = new ArrayList<>();
    private long scannedBytes;

    PageBuilder(PageLimits limits) {
        this.limits = limits;
    }

    void add(Version version) {
        versions.add(version);
    }

    /** Counts a row that was read, whether or not it is returned. */
    void charge(int keyAndValueBytes) {
        scannedBytes += keyAndValueBytes + Long.BYTES;
    }

    /** Never true before something was read, so that every page advances. */
    boolean isFull() {
        return scannedBytes > 0 && (scannedBytes >= limits.scannedBytes() || versions.size() >= limits.versions());
    }

    Page finish(@Nullable Cursor resume) {
        return new Page(versions, resume, scannedBytes);
    }
}
