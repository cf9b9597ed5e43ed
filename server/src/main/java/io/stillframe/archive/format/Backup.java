package io.stillframe.archive.format;

import io.stillframe.archive.destination.Layout;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What both a backup's manifest and its summary in the log say. Only an encrypted backup has a {@code keyId}. */
public sealed interface Backup permits Manifest, BackupSummary {
    String id();

    String clusterId();

    Kind kind();

    long from();

    long asOf();

    List<RestoreNote> restoresRunning();

    long versions();

    long storedBytes();

    @Nullable
    String keyId();

    /** The earliest time that this backup gives the state at; for an incremental, with the help of others. */
    default long firstRestorable() {
        return kind() == Kind.FULL ? asOf() : from();
    }

    default boolean encrypted() {
        return keyId() != null;
    }

    default boolean startsChain() {
        return kind() != Kind.INCREMENTAL;
    }

    /** Whether it is a {@linkplain BorrowedId borrowed full}. */
    default boolean borrows() {
        return startsChain() && BorrowedId.isBorrowed(id());
    }

    /** Only of one that {@link #borrows}. */
    default BorrowedId loan() {
        return Objects.requireNonNull(BorrowedId.parse(id()));
    }

    /** Whether it has a later state than a backup of which only the id is known. Its own id is no proof, after --as-of. */
    default boolean isLaterThan(String otherId) {
        return Layout.startedBefore(otherId, id()) && Layout.startedBefore(otherId, asOf());
    }

    /** The restore that leaves no state at all at this time, if there was one. */
    default Optional<RestoreNote> restoreOfAllKeysAt(long timestamp) {
        return restoresAt(timestamp).filter(RestoreNote::leavesNoState).findFirst();
    }

    /** Whether it leaves out the keys of a restore that had not ended by its time. */
    default boolean leavesOutRestore() {
        return restoresAt(asOf()).findAny().isPresent();
    }

    default Stream<RestoreNote> restoresAt(long timestamp) {
        return restoresRunning().stream().filter(restore -> restore.contains(timestamp));
    }
}
