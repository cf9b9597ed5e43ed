package io.stillframe.backup.jobs;

import io.stillframe.backup.work.Archives;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Lookout;
import io.stillframe.protocol.Call;
import io.stillframe.range.serve.Door;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One node's look for a successor's claim: before it serves, and whenever the {@link SuccessorWatch} is down or cannot read a
 * collection. It shuts only this node's door, and only for as long as the claim counts. See journal/own-stop.md.
 */
public final class OwnWatch implements AutoCloseable {
    /** A collection that does not answer keeps a node that has just started from serving for this long. */
    static final Duration START_PATIENCE = Duration.ofSeconds(5);

    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);

    /** Asks the metadata leader how far a node may rely on its watch. */
    record AskWatch() implements Call<Watching> {}

    /**
     * @param hasLooked whether the cluster serves, and the leader has found no claim in as long as a new node would wait
     * @param seesAll whether it has also read every collection lately
     */
    record Watching(boolean hasLooked, boolean seesAll) {}

    private final Cluster cluster;
    private final Loop loop;
    private final Archives archives;
    private final Door door;
    private final Loop.Timer ticker;

    /** Why the cluster should close, by the collection that says so. */
    private final Map<String, String> found = new TreeMap<>();

    private final Set<String> looking = new HashSet<>();
    private @Nullable Lookout lookout;
    private boolean starting;
    private volatile @Nullable String reason;

    /** Call it before the node takes requests. All else runs on the cluster's loop. */
    public OwnWatch(Cluster cluster, Archives archives, Door door) {
        this.cluster = cluster;
        this.archives = archives;
        this.door = door;
        loop = cluster.loop();
        lookout = cluster.settings().lookout();
        starting = lookout != null;
        if (starting) {
            tellDoor();
            loop.execute(this::lookBeforeServing);
        }
        ticker = loop.repeat(SuccessorWatch.PERIOD, this::review);
        cluster.watchSettings(settings -> follow(settings.lookout()));
        cluster.reportWarnings(() -> {
            String known = reason;
            return known == null ? List.of() : List.of("serves no client, since it has found that " + known);
        });
    }

    @Override
    public void close() {
        ticker.cancel();
    }

    private void lookBeforeServing() {
        lookAround().thenRun(this::endStart);
        askLeader().thenAccept(leader -> {
            if (leader.hasLooked()) {
                endStart();
            }
        });
        loop.schedule(START_PATIENCE, this::endStart);
    }

    private void endStart() {
        starting = false;
        tellDoor();
    }

    /** What was found before the cluster closed, or was opened again, has had its day. */
    private void follow(@Nullable Lookout next) {
        if (next == null || lookout == null || next.sourceSince() != lookout.sourceSince()) {
            found.clear();
            tellDoor();
        }
        lookout = next;
    }

    private void review() {
        if (!found.isEmpty()) {
            lookAround();
        } else if (lookout != null) {
            askLeader().thenAccept(leader -> {
                if (!leader.seesAll()) {
                    lookAround();
                }
            });
        }
    }

    private CompletableFuture<Watching> askLeader() {
        return Futures.withTimeout(loop, cluster.callLeader(new AskWatch()), ASK_TIMEOUT, "asking the metadata leader")
                .exceptionally(_ -> new Watching(false, false));
    }

    private CompletableFuture<Void> lookAround() {
        Lookout asked = lookout;
        if (asked == null) {
            return CompletableFuture.allOf();
        }
        found.keySet().retainAll(asked.places().stream().map(Lookout.Place::uri).toList());
        tellDoor();
        return CompletableFuture.allOf(asked.places().stream()
                .filter(place -> looking.add(place.uri()))
                .map(place -> look(place, asked))
                .toArray(CompletableFuture[]::new));
    }

    private CompletableFuture<?> look(Lookout.Place place, Lookout asked) {
        String own = cluster.clusterId();
        return archives.call(
                        ClaimLook.locationOf(place.uri()),
                        archive -> Optional.ofNullable(ClaimLook.at(archive, own, place)))
                .thenAccept(news -> {
                    // A share that is not mounted has no claims.
                    boolean saysNothing =
                            news.filter(seen -> seen.collectionId() == null).isPresent();
                    if (lookout == null || lookout.sourceSince() != asked.sourceSince()) {
                        return;
                    }
                    Optional<ClaimLook> claim = news.filter(seen -> seen.successor(own, asked) != null);
                    if (claim.isPresent()) {
                        found.put(place.uri(), claim.get().reason());
                    } else if (!saysNothing) {
                        found.remove(place.uri());
                    }
                    tellDoor();
                })
                .handle((_, _) -> looking.remove(place.uri()));
    }

    private void tellDoor() {
        reason = found.values().stream().findFirst().orElse(null);
        if (reason != null) {
            door.bar("this node serves no client, since " + reason);
        } else {
            door.bar(starting ? "the node is starting, and looks whether its cluster has a successor" : null);
        }
    }
}
