package io.stillframe.archive;

import io.stillframe.archive.format.KeySource;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A collection has moved on to a later key than the one that it was opened with.
 *
 * @param keyFile the place of the new key: where this process has it, or else where the owner keeps it, if it said so
 * @param atHand whether this process has that very key
 */
public record KeyChange(String keyId, @Nullable String keyFile, boolean atHand) {
    /** What an operator must do for a job or schedule that reads its key from this path, if from any. */
    public String remedy(@Nullable String ownKeyFile) {
        List<String> paths = Stream.of(keyFile, ownKeyFile)
                .filter(Objects::nonNull)
                .map(place -> KeySource.isOfCommand(place) ? "where its --key-command finds it" : "at " + place)
                .distinct()
                .toList();
        return "the collection's key has been changed to " + keyId + ". "
                + (paths.isEmpty()
                        ? "Start again with --key-file"
                        : "Put that key on every node of this cluster, " + String.join(" or ", paths));
    }
}
