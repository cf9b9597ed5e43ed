package io.stillframe.gateway.cuts;

import io.stillframe.environment.Feature;
import io.stillframe.history.Birth;
import io.stillframe.history.Branches;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Settings;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Transactions that begin in one cluster, and go on in another that has taken its place. For a minute after its birth a cluster
 * suspects anything, unless a switchover has brought the topics of the former source. Those are complete, since no transaction
 * begins behind a cluster's fence.
 */
public final class Succession {
    private static final long OPENING = -1;
    private static final Duration PAUSE_MAX = Duration.ofSeconds(10);
    private static final Duration PAUSE_POLL = Duration.ofMillis(20);

    /** Asks any node of a paused source for the topics of all its notes. */
    public record ListTopics() implements Call<Topics> {}

    public record Topics(List<Topic> topics) {}

    /** Gives them to any node of its standby, which is to open with the source's state at {@code asOf}. */
    public record InheritTopics(long asOf, List<Topic> topics) implements Call<Call.Ok> {}

    private final Cluster cluster;
    private final LongSupplier timeReached;
    private volatile FindSuccessor.@Nullable Reply fence;
    private volatile long era;
    private Optional<Birth> birth = Optional.empty();

    Succession(Cluster cluster, Keepers keepers, LongSupplier timeReached) {
        this.cluster = cluster;
        this.timeReached = timeReached;
        cluster.watchSettings(this::onSettings);
        cluster.handle(
                ListTopics.class, Role.ADMIN, _ -> keepers.fetchNotes().thenApply(all -> topicsOf(relevant(all))));
        cluster.handle(InheritTopics.class, Role.ADMIN, call -> {
            requireFeature();
            Note note = new Note(Note.FORMER_SOURCE, call.asOf, 1, call.topics, null);
            return keepers.callMajority(new Notebook.KeepNote(note, true), _ -> false)
                    .thenApply(List::getFirst);
        });
    }

    /** It changes with each birth. Any thread may ask. */
    long era() {
        return era;
    }

    /** Any thread may ask. */
    boolean isFenced() {
        return fence != null;
    }

    /** Waits out a pause, and fails if the cluster is closed. */
    CompletableFuture<Void> whenUnfenced() {
        return Futures.retry(cluster.loop(), PAUSE_MAX, PAUSE_POLL, _ -> isPaused(), () -> {
            FindSuccessor.Reply notice = fence;
            if (notice == null) {
                return CompletableFuture.allOf();
            }
            return Futures.failed(
                    ErrorCode.UNAVAILABLE,
                    isPaused()
                            ? "the cluster is paused for a switchover"
                            : notice.explanation(FindSuccessor.Successor::redisAddresses));
        });
    }

    /** Whether a switchover is about to open this cluster, so that its source's topics may be on their way. */
    boolean isOpening() {
        return era == OPENING;
    }

    /** The cluster's own notes, and for a minute those of the source that it has succeeded. Null if the latter are unknown. */
    @Nullable
    List<Note> relevant(List<Note> all) {
        Optional<Birth> recent = birth.filter(born -> timeReached.getAsLong() - born.at() <= Cuts.MEMORY.toNanos());
        List<Note> notes = all.stream()
                .filter(note -> note.node() != Note.FORMER_SOURCE
                        || recent.filter(born -> born.asOf() == note.run()).isPresent())
                .toList();
        return recent.isEmpty() || notes.stream().anyMatch(note -> note.node() == Note.FORMER_SOURCE) ? notes : null;
    }

    private Topics topicsOf(@Nullable List<Note> notes) {
        requireFeature();
        if (notes == null) {
            throw new StillframeException(ErrorCode.ERR, "this cluster has just opened, and suspects any transaction");
        }
        return new Topics(notes.stream()
                .flatMap(note -> note.topics().stream())
                .distinct()
                .toList());
    }

    private void requireFeature() {
        if (!cluster.has(Feature.TRANSACTION_PRINTS)) {
            throw Feature.TRANSACTION_PRINTS.refusal();
        }
    }

    private boolean isPaused() {
        FindSuccessor.Reply notice = fence;
        return notice != null && notice.closedBecause() == null;
    }

    private void onSettings(Settings settings) {
        FindSuccessor.Reply notice = settings.fence();
        fence = notice;
        birth = new Branches(cluster.clusterId(), settings.branches()).birthBy(Long.MAX_VALUE);
        // Only a standby pauses without a destination.
        era = notice != null && isPaused() && notice.successor() == null
                ? OPENING
                : birth.map(Birth::at).orElse(0L);
    }
}
