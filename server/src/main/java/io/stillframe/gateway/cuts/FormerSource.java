package io.stillframe.gateway.cuts;

import io.stillframe.backup.api.TopicCalls.InheritTopics;
import io.stillframe.backup.api.TopicCalls.ListTopics;
import io.stillframe.backup.api.TopicCalls.RedisTopic;
import io.stillframe.backup.api.TopicCalls.Topics;
import io.stillframe.environment.Feature;
import io.stillframe.history.Birth;
import io.stillframe.history.Branches;
import io.stillframe.history.RoleKind;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Settings;
import io.stillframe.net.Connection.Role;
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
final class FormerSource {
    /** The era of a cluster that serves nothing now, and may open at any moment. */
    static final long SHUT = -1;

    private static final Duration PAUSE_MAX = Duration.ofSeconds(10);
    private static final Duration OPENING_MAX = Duration.ofSeconds(2);
    private static final Duration POLL = Duration.ofMillis(20);

    private final Cluster cluster;
    private final LongSupplier timeReached;
    private volatile FindSuccessor.@Nullable Reply fence;
    private volatile long era;
    private Optional<Birth> birth = Optional.empty();

    FormerSource(Cluster cluster, Keepers keepers, LongSupplier timeReached) {
        this.cluster = cluster;
        this.timeReached = timeReached;
        cluster.watchSettings(this::onSettings);
        cluster.handle(
                ListTopics.class, Role.ADMIN, _ -> keepers.fetchNotes().thenApply(all -> topicsOf(relevant(all))));
        cluster.handle(InheritTopics.class, Role.ADMIN, call -> {
            requireFeature();
            List<Topic> topics = call.topics().stream()
                    .map(topic -> new Topic(topic.sender(), Topic.Kind.valueOf(topic.kind())))
                    .toList();
            Note note = new Note(Note.FORMER_SOURCE, call.asOf(), 1, topics, null);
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
        FindSuccessor.Reply notice = fence;
        return notice != null && (notice.closedBecause() != null || notice.successor() != null);
    }

    /** Waits out a source's pause, and fails if the cluster is closed. */
    CompletableFuture<Void> whenUnfenced() {
        return Futures.retry(
                cluster.loop(),
                PAUSE_MAX,
                POLL,
                _ -> era != SHUT,
                () -> isFenced() ? Futures.failed(ErrorCode.UNAVAILABLE, whyNotServing()) : CompletableFuture.allOf());
    }

    /** Clients may come to a standby just before a switchover opens it, so this waits a little. */
    CompletableFuture<Boolean> isOpenSoon() {
        return era != SHUT
                ? CompletableFuture.completedFuture(true)
                : Futures.retry(
                                cluster.loop(),
                                OPENING_MAX,
                                POLL,
                                _ -> true,
                                () -> era == SHUT
                                        ? Futures.<Boolean>failed(ErrorCode.UNAVAILABLE, whyNotServing())
                                        : CompletableFuture.completedFuture(true))
                        .exceptionally(_ -> false);
    }

    /** Any thread may ask. */
    String whyNotServing() {
        FindSuccessor.Reply notice = fence;
        return notice != null && notice.closedBecause() != null
                ? notice.explanation(FindSuccessor.Successor::redisAddresses)
                : "this cluster is paused, or a standby; see `stillframe status`";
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
                .map(topic -> new RedisTopic(topic.sender(), topic.kind().name()))
                .toList());
    }

    private void requireFeature() {
        if (!cluster.has(Feature.TRANSACTION_PRINTS)) {
            throw Feature.TRANSACTION_PRINTS.refusal();
        }
    }

    private void onSettings(Settings settings) {
        FindSuccessor.Reply notice = settings.fence();
        fence = notice;
        birth = new Branches(cluster.clusterId(), settings.branches()).birthBy(Long.MAX_VALUE);
        RoleKind role = RoleKind.of(notice);
        // Only a standby pauses without a destination.
        boolean isShut = role.isShut() || (role == RoleKind.PAUSED && !isFenced());
        era = isShut ? SHUT : birth.map(Birth::at).orElse(0L);
    }
}
