package io.stillframe.backup.export;

import io.stillframe.archive.Archive;
import io.stillframe.archive.KeyChange;
import io.stillframe.archive.Ownership;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.NodeStatus;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that nodes see the same destination, by a mark that the coordinator left there. A directory that is not
 * shared would otherwise give a manifest whose files lie on other machines. All nodes are asked before a backup
 * starts, and each checks again before it writes.
 */
public final class DestinationCheck {
    private static final Logger LOG = LoggerFactory.getLogger(DestinationCheck.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    record FindMark(Location location, String backupId) implements Call<MarkSearch> {}

    /**
     * A node that cannot tell for now, as in an outage, has nothing against the destination.
     *
     * @param fatal whether the node would fail the job, and not just give its share up
     */
    record MarkSearch(@Nullable String objection, boolean fatal) {}

    /** Whether the node could write to another cluster's collection, with that key. */
    record TryCollection(Location location) implements Call<Call.Ok> {}

    private DestinationCheck() {}

    public static void serve(Cluster cluster, Archives archives) {
        cluster.handle(
                TryCollection.class,
                Role.NODE,
                call -> archives.run(call.location(), archive -> tryOut(archive, call.location(), cluster, archives))
                        .handle((_, failure) -> {
                            if (failure != null) {
                                throw new StillframeException(
                                        objection(failure) == null ? ErrorCode.UNAVAILABLE : ErrorCode.ERR,
                                        "node " + cluster.nodeId() + ": "
                                                + Trouble.of(failure).reason());
                            }
                            return new Call.Ok();
                        }));
        cluster.handle(
                FindMark.class,
                Role.NODE,
                call -> archives.call(
                                call.location(), archive -> archive.marks().isMarked(call.backupId()))
                        .handle((marked, failure) -> new MarkSearch(
                                failure == null ? (marked ? null : noMark(call.backupId())) : objection(failure),
                                failure != null && Trouble.of(failure).fatal())));
    }

    private static void tryOut(Archive archive, Location location, Cluster cluster, Archives archives) {
        Ownership ownership = archive.ownership();
        String found = ownership.collectionId();
        if (found == null || (location.id() != null && !location.id().equals(found))) {
            throw new SetupException("the source's collection is not there. Mount its share", null);
        }
        if (ownership.keyChange(archives::readKey).filter(KeyChange::atHand).isEmpty()) {
            ownership.requirePresentKey();
        }
        String owner = ownership.successorOf(cluster.clusterId()).orElse(cluster.clusterId());
        if (ownership.isReadOnlyFor(owner, cluster.nodeId())) {
            // It may be an outage.
            throw new StillframeException(ErrorCode.UNAVAILABLE, "a write there has failed");
        }
    }

    /** Fails if a live node is refused, or if most cannot tell for now. It changes nothing in the collection. */
    public static CompletableFuture<Void> requireFitToTakeOver(Cluster cluster, MetaLeader leader, Location location) {
        return Futures.all(leader.nodes().stream()
                        .filter(NodeStatus::live)
                        .map(node -> cluster.call(node.id(), new TryCollection(location), TIMEOUT)
                                .handle((_, failure) -> Optional.ofNullable(failure)))
                        .toList())
                .thenCompose(answers -> {
                    List<Throwable> failures =
                            answers.stream().flatMap(Optional::stream).toList();
                    return failures.stream()
                            .filter(failure -> !Futures.isTransient(failure) || failures.size() * 2 >= answers.size())
                            .findFirst()
                            .map(CompletableFuture::<Void>failedFuture)
                            .orElseGet(CompletableFuture::allOf);
                });
    }

    /** Fails if a live node finds something else at the location. */
    public static CompletableFuture<Void> askAll(
            Cluster cluster, MetaLeader leader, Location location, String backupId) {
        return ask(cluster, leader, new FindMark(location, backupId), _ -> 0);
    }

    /** Like {@link #askAll}, but a minority that lacks the share or the key file is left out, as in a running job. */
    public static CompletableFuture<Void> askMost(
            Cluster cluster, MetaLeader leader, Location location, String backupId) {
        return ask(cluster, leader, new FindMark(location, backupId), nodes -> (nodes - 1) / 2);
    }

    private static CompletableFuture<Void> ask(
            Cluster cluster, MetaLeader leader, FindMark call, IntUnaryOperator objectionsMax) {
        return Futures.all(leader.nodes().stream()
                        .filter(NodeStatus::live)
                        .map(node -> objectionOf(cluster, node.id(), call))
                        .toList())
                .thenAccept(answers -> {
                    List<String> objections =
                            answers.stream().flatMap(Optional::stream).toList();
                    if (objections.size() > objectionsMax.applyAsInt(answers.size())) {
                        throw new SetupException(objections.getFirst(), null);
                    }
                    objections.forEach(why -> LOG.warn("Backup {} goes on without {}", call.backupId(), why));
                });
    }

    /**
     * A schedule never starts its collection again by itself, nor takes another for its own, since that may be under a
     * bare mount point.
     */
    public static void requireCollection(Archive archive, Location location) {
        if (location.id() == null) {
            return;
        }
        String found = archive.ownership().collectionId();
        if (found == null ? archive.list().isEmpty() : !found.equals(location.id())) {
            throw new SetupException(
                    "the schedule's collection, which has vanished."
                            + " Mount its share or, to start a new one there, run `schedule resume`",
                    null);
        }
    }

    /** Waits for the destination. A share may be unmounted for a while, so the failure is not final. */
    public static void requireMark(Archive archive, String backupId) {
        if (!archive.marks().isMarked(backupId)) {
            throw new SetupException(noMark(backupId), null);
        }
    }

    /**
     * Like {@link #requireMark}, but true if the mark is gone from a collection that is still there, since that wait would
     * never end. A backup can be deleted as soon as it is listed, which is before its job has ended.
     */
    public static boolean wasDeleted(Archive archive, Location location, String backupId) {
        if (archive.marks().isMarked(backupId)) {
            return false;
        }
        String found = archive.ownership().collectionId();
        if (found == null || (location.id() != null && !location.id().equals(found))) {
            throw new SetupException(noMark(backupId), null);
        }
        // The share may have come back only just now.
        return !archive.marks().isMarked(backupId);
    }

    private static CompletableFuture<Optional<String>> objectionOf(Cluster cluster, int node, FindMark call) {
        return cluster.call(node, call, TIMEOUT)
                .exceptionally(_ -> new MarkSearch(null, false))
                .thenApply(search -> {
                    Optional<String> objection =
                            Optional.ofNullable(search.objection()).map(why -> "node " + node + ": " + why);
                    if (search.fatal()) {
                        throw new SetupException(objection.orElseThrow(), null);
                    }
                    return objection;
                });
    }

    private static @Nullable String objection(Throwable failure) {
        Trouble trouble = Trouble.of(failure);
        return trouble.fatal() || Futures.unwrap(failure) instanceof SetupException ? trouble.reason() : null;
    }

    private static String noMark(String backupId) {
        return "it does not see the destination that backup " + backupId
                + " started in. Use a directory that all nodes share, or an S3 endpoint that is the same store for all";
    }
}
