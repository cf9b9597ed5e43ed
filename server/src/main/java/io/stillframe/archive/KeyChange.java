package io.stillframe.archive;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A collection has moved on to a later key than the one that it was opened with.
 *
 * @param keyFile where the collection's owner keeps the new key, if it said so
 * @param atHand whether this machine has that very key there too
 */
public record KeyChange(String keyId, @Nullable String keyFile, boolean atHand) {
    /** What an operator must do for a job or schedule that reads its key from this path, if from any. */
    public String remedy(@Nullable String ownKeyFile) {
        List<String> paths = Stream.of(keyFile, ownKeyFile)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        return "the collection's key has been changed to " + keyId + ". "
                + (paths.isEmpty()
                        ? "Start again with --key-file"
                        : "Put that key on every node of this cluster, at " + String.join(" or ", paths));
    }
}
