package io.stillframe.backup.restore;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.read.ReadAheadShares;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Strays;
import io.stillframe.backup.work.Trouble;
import io.stillframe.backup.work.Work;
import io.stillframe.environment.Knob;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.range.KeyDemand;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the keys that requests on this node wait for during an online restore, a small piece of the backups at a time. It has threads
 * and connections of its own, at the usual priority, and no throttle. It needs the metadata leader only to begin, and goes on while
 * the job is paused. It lives on the jobs' loop. See {@code journal/online-restore.md}.
 */
public final class PieceLoader implements KeyDemand.Source {
    private static final Logger LOG = LoggerFactory.getLogger(PieceLoader.class);

    public static final int THREADS = 16;

    /** One log entry. A piece costs a request to each backup of the chain, whatever its size. */
    private static final Knob PIECE_BYTES = Knob.limit("bytes of a piece", 384 << 10);

    private static final int AT_ONCE_MIN = 6;

    /** What is queued then starts within a second, in a bucket that has requests to spare. */
    private static final int QUEUED_PER_LOADING = 4;

    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(5);

    /** A call to the collection that hangs keeps its thread, but not its place. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** So that the retries of a key which cannot be loaded do not use up the bucket's requests. */
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(1);

    /** Has a node open the backups, so that its first piece need not wait for that. Fails if it cannot. */
    public record OpenBackups(Work.Load load) implements Call<Call.Ok> {}

    public record FindOnlineRestore() implements Call<OnlineRestore> {}

    public record OnlineRestore(Work.@Nullable Load load, boolean hasEnded) {}

    private record Opened(Blocking blocking, Archive archive, Chain chain) {}

    private record Queued(Key key, CompletableFuture<Void> loaded) {}

    private final Cluster cluster;
    private final Loop loop;
    private final KeyDemand demand;
    private final Wants wants;
    private final Archives archives;
    private final Fence fence;
    private final MemoryBudget memory;
    private final Deque<Queued> queue = new ArrayDeque<>();

    /** The keys that are queued or being loaded. */
    private final Map<Key, CompletableFuture<Void>> keys = new HashMap<>();

    /** The pieces that are being loaded, or have just failed. */
    private final Map<Span, CompletableFuture<Void>> pieces = new LinkedHashMap<>();

    private Work.@Nullable Load load;

    /** Whether the keys are to come from that. Until then it may be of a restore that has been given up, for one to another time. */
    private boolean confirmed;

    private @Nullable CompletableFuture<Archive> archive;
    private @Nullable CompletableFuture<Opened> source;
    private Loop.@Nullable Timer ticking;
    private long reviewedNanos;
    private int loading;
    private volatile boolean busy;
    private volatile @Nullable String trouble;

    PieceLoader(Cluster cluster, KeyDemand demand, Wants wants, Archives archives, Fence fence, MemoryBudget memory) {
        this.cluster = cluster;
        this.loop = cluster.loop();
        this.demand = demand;
        this.wants = wants;
        this.archives = archives;
        this.fence = fence;
        this.memory = memory;
    }

    void start() {
        demand.setSource(this);
        cluster.forwardToLeader(FindOnlineRestore.class, Role.NODE);
        cluster.handle(OpenBackups.class, Role.NODE, call -> {
            if (!confirmed) {
                use(call.load());
            }
            return source().thenApply(_ -> new Call.Ok());
        });
        cluster.reportWarnings(() -> Stream.ofNullable(trouble)
                .map(reason -> "could not load keys that a client asked for: " + reason)
                .toList());
    }

    @Override
    public boolean isBusy() {
        return busy;
    }

    @Override
    public CompletableFuture<?> load(List<Key> wanted) {
        return CompletableFuture.supplyAsync(
                        () -> Futures.all(wanted.stream().map(this::want).toList()), loop)
                .thenCompose(Function.identity());
    }

    private CompletableFuture<Void> want(Key key) {
        CompletableFuture<Void> known = keys.containsKey(key) ? keys.get(key) : pieceWith(key);
        if (known != null) {
            return known;
        }
        if (busy) {
            return Futures.failed(ErrorCode.OVERLOADED, "too many pieces are wanted");
        }
        CompletableFuture<Void> loaded = new CompletableFuture<>();
        keys.put(key, loaded);
        loaded.whenComplete((_, _) -> keys.remove(key));
        queue.add(new Queued(key, loaded));
        advance();
        return loaded;
    }

    private @Nullable CompletableFuture<Void> pieceWith(Key key) {
        if (demand.unloadedAround(key) == null) {
            return CompletableFuture.allOf();
        }
        return pieces.entrySet().stream()
                .filter(piece -> piece.getKey().contains(key))
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(null);
    }

    private void advance() {
        long pieceBytes = 2 * cluster.tuning().valueOf(PIECE_BYTES)
                + ReadAheadShares.bytesOfOpen(load == null ? 1 : load.chain().size());
        int atOnce = Math.clamp(memory.limitBytes() / 4 / pieceBytes, AT_ONCE_MIN, THREADS);
        while (loading < atOnce && !queue.isEmpty()) {
            Queued next = queue.remove();
            Reservation room = memory.reserveRegardless(pieceBytes);
            loading++;
            CompletableFuture<?> work = Futures.attempt(() -> begin(next)).whenComplete((_, failure) -> {
                room.close();
                if (failure != null) {
                    next.loaded().completeExceptionally(failure);
                }
            });
            Futures.withTimeout(loop, work, PATIENCE, "loading a piece").whenComplete((_, failure) -> {
                if (failure != null) {
                    onFailure(next, failure);
                }
                loading--;
                advance();
            });
        }
        busy = queue.size() >= QUEUED_PER_LOADING * atOnce;
    }

    /** Completes once the key needs its place no more: its piece is in, or is another key's too. */
    private CompletableFuture<?> begin(Queued wanted) {
        if (joins(wanted)) {
            return CompletableFuture.allOf();
        }
        long bytes = cluster.tuning().valueOf(PIECE_BYTES);
        Key key = wanted.key();
        return confirmedSource().thenCompose(opened -> {
            Blocking blocking = opened.blocking();
            return blocking.call(() -> pieceAround(opened, key, bytes)).thenCompose(whole -> {
                Span closed = demand.unloadedAround(key);
                if (closed == null) {
                    wanted.loaded().complete(null);
                }
                if (closed == null || joins(wanted)) {
                    return CompletableFuture.allOf();
                }
                Span piece = whole.intersect(closed);
                pieces.put(piece, wanted.loaded());
                return drain(feedOf(opened, piece)).thenRun(() -> {
                    pieces.remove(piece, wanted.loaded());
                    wanted.loaded().complete(null);
                });
            });
        });
    }

    private boolean joins(Queued wanted) {
        CompletableFuture<Void> other = wanted.loaded().isDone() ? wanted.loaded() : pieceWith(wanted.key());
        if (other != null) {
            other.whenComplete(Futures.into(wanted.loaded()));
        }
        return other != null;
    }

    /** Runs on a worker. If an index is damaged, another chain may still have the key itself. */
    private static Span pieceAround(Opened source, Key key, long bytes) {
        try {
            return source.archive().pieces().around(source.chain(), key, bytes);
        } catch (ArchiveException failure) {
            if (failure.mayPass()) {
                throw failure;
            }
            return new Span(key, key.next());
        }
    }

    private SpanWriter feedOf(Opened opened, Span piece) {
        Blocking blocking = opened.blocking();
        return new SoundFeed(blocking, opened.archive(), opened.chain(), piece, (chain, span) -> {
            long ahead = ReadAheadShares.bytesLeast(chain.withLent().size());
            return new SupplyFeed(
                    fence,
                    new BackupRows(blocking, () -> opened.archive().liveKeysBesideOthers(chain, span, ahead)),
                    span);
        });
    }

    private static CompletableFuture<Void> drain(SpanWriter feed) {
        return feed.next(LogFeed.CHUNK_BYTES_MAX)
                .thenCompose(step -> step.resume() == null ? CompletableFuture.allOf() : drain(feed));
    }

    private void onFailure(Queued wanted, Throwable failure) {
        String reason = Trouble.of(failure).reason();
        if (trouble == null) {
            LOG.warn("Keys that a client asked for could not be loaded: {}", reason);
        }
        trouble = reason;
        // Rounds may have been folded, or the opening may hang.
        source = null;
        wanted.loaded().completeExceptionally(failure);
        keys.put(wanted.key(), wanted.loaded());
        loop.schedule(REST_AFTER_FAILURE, () -> {
            keys.remove(wanted.key(), wanted.loaded());
            pieces.values().removeIf(CompletableFuture::isCompletedExceptionally);
        });
    }

    private CompletableFuture<Opened> confirmedSource() {
        return confirmed
                ? source()
                : review().thenCompose(_ ->
                        confirmed ? source() : Futures.failed(ErrorCode.UNAVAILABLE, "no online restore is on record"));
    }

    private CompletableFuture<Opened> source() {
        if (ticking == null) {
            reviewedNanos = loop.nanoTime();
            ticking = loop.repeat(TICK, this::tick);
        }
        if (source == null || source.isCompletedExceptionally()) {
            source = open(requireNonNull(load));
        }
        return source;
    }

    private CompletableFuture<Opened> open(Work.Load work) {
        Location location = work.location();
        Blocking blocking = archives.blocking(location);
        if (archive == null || archive.isCompletedExceptionally()) {
            archive = archives.open(location);
        }
        return archive.thenCompose(opened -> blocking.call(() -> new Opened(
                blocking,
                opened,
                Strays.readUnlessStray(opened, location, () -> opened.chain(work.chain(), work.asOf())))));
    }

    private void use(Work.Load work) {
        if (!work.equals(load)) {
            closeCollection();
            load = work;
        }
    }

    private void tick() {
        wants.tell();
        if (loop.nanoTime() - reviewedNanos >= REVIEW_PERIOD.toNanos()) {
            reviewedNanos = loop.nanoTime();
            trouble = keys.values().stream().anyMatch(CompletableFuture::isCompletedExceptionally) ? trouble : null;
            review();
        }
    }

    private CompletableFuture<Void> review() {
        return cluster.callLeader(new FindOnlineRestore()).thenAccept(this::onFound);
    }

    private void onFound(OnlineRestore found) {
        if (found.load() != null) {
            use(found.load());
            confirmed = true;
        }
        if (found.hasEnded() && loading == 0 && ticking != null) {
            ticking.cancel();
            ticking = null;
            trouble = null;
            closeCollection();
        }
    }

    private void closeCollection() {
        if (load != null && archive != null) {
            archives.close(load.location(), archive);
        }
        load = null;
        confirmed = false;
        archive = null;
        source = null;
    }
}
