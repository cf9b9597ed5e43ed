package io.stillframe.backup.api;

import io.stillframe.archive.copy.CopyRetention;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A schedule's second collection.
 *
 * @param uri null if it has none
 * @param bytesPerSecondMax for each node; 0 for no limit of its own
 */
public record CopyOptions(@Nullable String uri, CopyRetention retention, long bytesPerSecondMax) {
    public static final CopyOptions NONE = new CopyOptions(null, CopyRetention.ALL, 0);

    public CopyOptions {
        retention = Objects.requireNonNullElse(retention, CopyRetention.ALL);
    }
}
