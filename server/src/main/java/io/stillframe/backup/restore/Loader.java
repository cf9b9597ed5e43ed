package io.stillframe.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.archive.read.ReadAheadShares;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Renaming;
import io.stillframe.backup.work.Strays;
import io.stillframe.backup.work.Trouble;
import io.stillframe.backup.work.Work;
import io.stillframe.backup.work.Worker;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.governor.Flow;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.range.KeyDemand;
import io.stillframe.range.ParcelPost;
import io.stillframe.range.Ranges;
import io.stillframe.range.state.FenceToken;
import io.stillframe.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The restores on one node. They share one byte rate, and never wait in the export queue. */
public final class Loader {
    public static final List<Class<?>> CALL_TYPES =
            List.of(ParcelCalls.StoreParcel.class, ParcelCalls.IngestParcel.class, PieceLoader.OpenBackups.class);

    /** A lane mostly waits for its replicas' disks, so it takes this many to keep a few cores busy. */
    private static final int LANES_MAX = 12;

    /** Lanes are given up, down to this many, for requests that are large and early. */
    private static final int LANES_MIN = 3;

    /** Such a lane does nothing while it waits for a commit. */
    private static final int LANES_THROUGH_LOG_MIN = 6;

    /** Of rows. It bounds a lane's memory, and how long its bytes hold up other calls to the same node. */
    private static final int STEP_BYTES_MIN = 1 << 20;

    /** Each step costs a call to every replica. Beside traffic, the throttle keeps steps smaller. */
    private static final int STEP_BYTES_MAX = 4 << 20;

    /** What a lane holds besides its step and what it reads ahead, such as a chunk for the log. */
    private static final long LANE_BYTES = 1 << 20;

    /** It holds the stored rows that it compares too. */
    private static final LoadWorker.LaneSize UNDOING_LANE = new LoadWorker.LaneSize(6 << 20, STEP_BYTES_MIN, 0);

    /** See {@link LaneMemory}. */
    private static final double SHARE_OF_MEMORY = 0.75;

    /** Makes the feeds of one chain. */
    private interface ChainFeeds {
        SpanWriter of(Blocking blocking, Archive archive, Chain chain, Span extent, long readAheadBytes);
    }

    private final Loop loop;
    private final Cluster cluster;
    private final ParcelPost post;
    private final RandomGenerator random;
    private final Archives archives;
    private final Function<Request, CompletableFuture<Response>> sender;
    private final MemoryBudget memory;

    private final MemoryBudget shared;
    private final LaneMemory forUndoing;

    /** A collection's share lasts as long as a worker or a hung lane has it. */
    private final Cache<String, LaneMemory> sharesByUri =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

    private final Throttle throttle;

    /** Of an online restore. Requests wait for its rows, so it does not give way to them. */
    private final Throttle onlineThrottle;

    private final Wants wants;
    private final DamagedSpans damaged;
    private final KeyDemand demand;

    public Loader(
            Cluster cluster,
            Ranges ranges,
            RandomGenerator random,
            Archives archives,
            Function<Request, CompletableFuture<Response>> sender,
            MemoryBudget memory,
            MemoryBudget forUndoing,
            Supplier<Flow> flows) {
        this.memory = memory;
        this.shared = memory.branch("lanes of the usual size", (long) (memory.limitBytes() * SHARE_OF_MEMORY));
        this.forUndoing = new LaneMemory(forUndoing, forUndoing);
        this.cluster = cluster;
        this.post = ranges.parcelPost();
        this.random = random;
        this.loop = archives.loop();
        this.archives = archives;
        this.sender = sender;
        this.throttle = new Throttle(flows.get());
        this.onlineThrottle = new Throttle(flows.get());
        this.wants = new Wants(cluster, ranges);
        this.damaged = new DamagedSpans(cluster);
        this.demand = ranges.demand();
    }

    /** Loads the keys that requests wait for during an online restore, from now on. */
    public void meetDemand(Archives urgent) {
        new PieceLoader(cluster, demand, wants, urgent, new Fence(sender, FenceToken.UNLOADED), memory).start();
    }

    /** Takes other nodes' parcels, and this one's, from now on. */
    public void acceptParcels(BooleanSupplier diskIsFull) {
        ParcelCalls.serve(cluster, post, diskIsFull);
    }

    public void configure(long bytesPerSecondMax, boolean adaptive) {
        throttle.configure(bytesPerSecondMax, adaptive);
        onlineThrottle.configure(bytesPerSecondMax, false);
    }

    public Worker start(Work.Load load, Assignment assignment) {
        return fromCollection(
                assignment,
                load,
                archive -> archive.chain(load.chain(), load.asOf()),
                (blocking, archive, chain, extent, ahead) -> {
                    if (load.isOnline()) {
                        return new SoundFeed(
                                blocking,
                                archive,
                                chain,
                                extent,
                                (sound, rest) -> onlineFeedOf(
                                        blocking, span -> archive.liveKeysBesideOthers(sound, span, ahead), rest));
                    }
                    Function<Span, VersionSource> rows = span -> Renaming.orNone(load.renaming())
                            .read(span, saved -> archive.liveKeysBesideOthers(chain, saved, ahead));
                    return feedOf(load.fence(), blocking, rows, extent);
                });
    }

    /** Loads rows from any source behind the fence with this token. It may open them again at any key that has not been committed. */
    public SpanWriter feedOf(long token, Blocking blocking, Function<Span, VersionSource> rows, Span extent) {
        Fence fence = new Fence(sender, token);
        ParcelCourier courier = new ParcelCourier(cluster, post, random, token);
        return new BackupFeed(
                loop,
                extent,
                span -> new ParcelFeed(courier, blocking, throttle, rows, span),
                span -> new LogFeed(fence, new BackupRows(blocking, () -> rows.apply(span))));
    }

    private SpanWriter onlineFeedOf(Blocking blocking, Function<Span, VersionSource> rows, Span extent) {
        Fence fence = new Fence(sender, FenceToken.UNLOADED);
        ParcelCourier courier = new ParcelCourier(cluster, post, random, fence.token());
        return new BackupFeed(
                loop,
                extent,
                span -> SupplyFeed.openingGaps(
                        fence, new ParcelFeed(courier, blocking, onlineThrottle, rows, span), span),
                span -> new SupplyFeed(fence, new BackupRows(blocking, () -> rows.apply(span)), span));
    }

    /** Imports share it. */
    public Throttle throttle() {
        return throttle;
    }

    /** A round changes a few rows in every range, which is what a log is good at. */
    public Worker start(Work.Update update, Assignment assignment) {
        Fence fence = new Fence(sender, update.fence());
        return fromCollection(
                assignment,
                update,
                archive -> archive.follower().incrementals(update.chain()),
                (blocking, archive, chain, span, _) -> new LogFeed(
                        fence,
                        new BackupRows(blocking, () -> archive.follower().changes(chain, update.after(), span))));
    }

    public Worker start(Work.Replace replace, Assignment assignment) {
        Fence fence = new Fence(sender, replace.fence());
        return fromCollection(
                assignment,
                replace,
                archive -> archive.chain(replace.chain(), replace.asOf()),
                (blocking, archive, chain, span, ahead) -> {
                    RestoreRows changes = new Differences(
                            new BackupRows(blocking, () -> archive.liveKeys(chain, span, ahead)),
                            StoredRows.at(fence, span, replace.over()),
                            replace.over());
                    return new LogFeed(fence, replace.dryRun() ? changes.onlyCounted() : changes);
                });
    }

    public Worker start(Work.Revert revert, Assignment assignment) {
        Fence fence = new Fence(sender, revert.fence());
        if (revert.asOf() > 0) {
            return undoing(assignment, span -> new LogFeed(fence, StoredRows.undoing(fence, span, revert.asOf())));
        }
        return undoing(assignment, span -> toward(StoredRows.at(fence, span, revert.asOf()), fence, span));
    }

    /** It reads no further once the clock has passed the time, since the keys have then expired by themselves. */
    public Worker start(Work.Expire expire, Assignment assignment, LongSupplier clock) {
        Fence fence = new Fence(sender, expire.fence());
        return undoing(assignment, span -> {
            RestoreRows stored = StoredRows.at(fence, span, Request.LATEST);
            return new LogFeed(
                    fence,
                    bytes -> clock.getAsLong() > expire.by()
                            ? RestoreRows.NONE.next(bytes)
                            : stored.next(bytes).thenApply(chunk -> chunk.deletesOfExpired(expire.by())));
        });
    }

    public Worker start(Work.Erase erase, Assignment assignment) {
        Fence fence = new Fence(sender, erase.fence());
        return undoing(assignment, span -> toward(RestoreRows.NONE, fence, span));
    }

    private static SpanWriter toward(RestoreRows wanted, Fence fence, Span span) {
        return new LogFeed(fence, new Differences(wanted, StoredRows.at(fence, span, Request.LATEST), Request.LATEST));
    }

    /** What a lane may read ahead. It gets more than the least only if that costs no lane. */
    private long readAheadFor(Work.FromCollection work) {
        int backups = work.chain().size();
        long room = work instanceof Work.Update ? 0 : roomOfALane(work) - fixedBytes(work) - stepBytes(work);
        return Math.clamp(room, ReadAheadShares.bytesLeast(backups), ReadAheadShares.bytesWanted(backups));
    }

    private int lanes(Work.FromCollection work) {
        long room = shared.limitBytes();
        long ahead = ReadAheadShares.bytesWanted(work.chain().size());
        if (work instanceof Work.Load) {
            return Math.clamp(room / (fixedBytes(work) + STEP_BYTES_MAX + ahead), LANES_MIN, LANES_MAX);
        }
        long forIncrementals = (ahead - ReadAheadShares.bytesWanted(1)) / 2;
        return Math.clamp(room / Math.max(1, forIncrementals), LANES_THROUGH_LOG_MIN, LANES_MAX);
    }

    private long roomOfALane(Work.FromCollection work) {
        return shared.limitBytes() / lanes(work);
    }

    /** Only parcels have large steps. */
    private int stepBytes(Work.FromCollection work) {
        long spare = roomOfALane(work)
                - fixedBytes(work)
                - ReadAheadShares.bytesLeast(work.chain().size());
        return work instanceof Work.Load ? Math.clamp(spare, STEP_BYTES_MIN, STEP_BYTES_MAX) : STEP_BYTES_MIN;
    }

    private static LoadWorker.LaneSize laneOf(Work.FromCollection work, int stepBytes, long readAheadBytes) {
        return new LoadWorker.LaneSize(fixedBytes(work) + stepBytes + readAheadBytes, stepBytes, readAheadBytes);
    }

    private static long fixedBytes(Work.FromCollection work) {
        return LANE_BYTES + ReadAheadShares.bytesOfOpen(work.chain().size());
    }

    private Worker fromCollection(
            Assignment assignment, Work.FromCollection work, Function<Archive, Chain> openChain, ChainFeeds feeds) {
        Blocking blocking = archives.blocking(work.location());
        CompletableFuture<Archive> opened = archives.open(work.location());
        CompletableFuture<Chain> chain = opened.thenCompose(archive ->
                blocking.call(() -> Strays.readUnlessStray(archive, work.location(), () -> openChain.apply(archive))));
        CompletableFuture<LoadWorker.Feeds> ready = opened.thenCombine(
                chain,
                (archive, backups) -> (span, ahead) ->
                        waitingOutStrays(feeds.of(blocking, archive, backups, span, ahead), archive, work.location()));
        LoadWorker.Online online = work instanceof Work.Load load && load.isOnline()
                ? new LoadWorker.Online(
                        wants,
                        damaged,
                        span -> blocking.call(() -> opened.resultNow().pieces().bySections(chain.resultNow(), span)))
                : null;
        return new LoadWorker(
                new HangWatch(
                        loop,
                        () -> opened.state() == Future.State.SUCCESS
                                ? opened.resultNow().bytesRead()
                                : 0),
                online == null ? throttle : onlineThrottle,
                assignment,
                new LoadWorker.Plan(
                        lanes(work),
                        sharesByUri.get(work.location().uri(), _ -> new LaneMemory(memory, shared)),
                        laneOf(work, stepBytes(work), readAheadFor(work)),
                        laneOf(
                                work,
                                STEP_BYTES_MIN,
                                ReadAheadShares.bytesLeast(work.chain().size())),
                        ready,
                        online),
                () -> archives.close(work.location(), opened));
    }

    private SpanWriter waitingOutStrays(SpanWriter feed, Archive archive, Location location) {
        return bytes -> feed.next(bytes)
                .exceptionallyCompose(failure -> Trouble.of(failure).fatal()
                        ? archives.blocking(location)
                                .run(() -> Strays.requireNone(archive, location))
                                .thenCompose(_ -> CompletableFuture.failedFuture(failure))
                        : CompletableFuture.failedFuture(failure));
    }

    /** Unthrottled, since the span is of no use to anyone until it is done. */
    private Worker undoing(Assignment assignment, Function<Span, SpanWriter> feeds) {
        return new LoadWorker(
                new HangWatch(loop, () -> 0),
                new Throttle(Flow.unlimited()),
                assignment,
                new LoadWorker.Plan(
                        LANES_MAX,
                        forUndoing,
                        UNDOING_LANE,
                        UNDOING_LANE,
                        completedFuture((span, _) -> feeds.apply(span)),
                        null),
                () -> {});
    }
}
