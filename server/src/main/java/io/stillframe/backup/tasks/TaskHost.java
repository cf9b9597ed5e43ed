package io.stillframe.backup.tasks;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.MergeSlice;
import io.stillframe.archive.format.MergeId;
import io.stillframe.backup.drill.Trial;
import io.stillframe.backup.drill.Trials;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import io.stillframe.governor.ByteRate;
import io.stillframe.governor.Flow;
import io.stillframe.governor.Governor;
import io.stillframe.governor.Urgency;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Does the tasks that the metadata leader gives this node, at the pace of the governor. A task moves only while it is asked for. */
public final class TaskHost implements AutoCloseable {
    /** A call is answered after about this long, ended or not, so that silence means something at any rate. */
    static final Duration TURN = Duration.ofSeconds(10);

    /** As fast as a backup is sure to be written, so that tasks keep up with any schedule that is kept. */
    private static final long LEAST_BYTES_PER_SECOND = 31_000_000;

    private static final int STEP_BYTES_MAX = 1 << 20;
    /** What is read ahead, an index and a block. */
    private static final long BYTES_TO_READ_BACK = 3 << 20;
    /** The same for every backup of a long chain. */
    private static final long BYTES_TO_READ_CHAIN = 16 << 20;
    /** The rest of their budget stays with restores, even if a collection hangs. */
    private static final double SHARE_OF_MEMORY = 0.2;

    /** Begins the task, or goes on with it if its last turn was here. */
    record TakeTurn(long attempt, Location location, Task task, JobRate rate) implements Call<Turn> {}

    record Turn(@Nullable Answer answer) {}

    /** A collection that has had tasks lately. They share its connections and the manifests that it has read. */
    private final class Site {
        private final OpenCollection collection;
        private final Flow merging = governor.newFlow(Urgency.EXPORT);
        private final Map<Long, Attempt> betweenTurns = new HashMap<>();
        private int attempts;
        private boolean usedLately;
        private long fetchedBytes;
        /** By how much fetching leads giving. Only as much as can be read ahead counts as paid in advance. */
        private long fetchedAhead;

        Site(Location location) {
            collection = new OpenCollection(archives, location);
        }

        /** A step may pass over far more old versions than it gives, so what has been fetched counts if that is more. */
        long toCharge(long givenBytes) {
            long fetched = Math.max(0, collection.bytesRead() - fetchedBytes);
            fetchedBytes = collection.bytesRead();
            long before = Math.max(0, fetchedAhead);
            fetchedAhead = Math.max(fetchedAhead + fetched - givenBytes, -BYTES_TO_READ_CHAIN);
            long charge = givenBytes + Math.max(0, fetchedAhead) - before;
            fetchedAhead = Math.min(fetchedAhead, BYTES_TO_READ_CHAIN);
            return charge;
        }
    }

    private static final class Attempt {
        private final Site site;
        private final Reservation room;
        private final CompletableFuture<Performer.Run> run;
        private final @Nullable OpenCollection source;
        /** The latest, which may outlast its turn. */
        private CompletableFuture<Void> step = completedFuture(null);

        private long turnAtNanos;

        Attempt(Site site, Reservation room, Task task, Trials trials, long seed, @Nullable OpenCollection source) {
            this.source = source;
            this.site = site;
            this.room = room;
            run = source == null
                    ? site.collection.call(archive -> new Performer(archive, 0, trials).start(task, seed))
                    : source.call(from -> from)
                            .thenCompose(from ->
                                    site.collection.call(to -> new Performer(to, 0, trials).start(task, seed, from)));
            site.attempts++;
        }

        void end() {
            step.whenComplete((_, _) -> {
                run.thenAccept(Performer.Run::abandon);
                room.close();
                if (source != null) {
                    source.close();
                }
                site.attempts--;
                site.usedLately = true;
            });
        }
    }

    private final Archives archives;
    private final Governor governor;
    private final Function<Location, Trials> trials;
    private final RandomGenerator random;
    private final Flow checking;
    private final MemoryBudget comparingMemory;
    /** Its own, since on a small heap one comparison fills that share, and folded rounds would wait for a whole proof. */
    private final MemoryBudget readingMemory;

    private final MemoryBudget mergingMemory;
    /** Its own, so that a copy which hangs stops no merge and no pruning. */
    private final MemoryBudget copyingMemory;

    private final Map<Location, Site> sites = new LinkedHashMap<>();
    private final Loop.Timer sweeping;
    private long bytesPerSecondMax = ByteRate.UNLIMITED;
    private boolean adaptive;

    public TaskHost(
            Cluster cluster,
            Archives archives,
            Governor governor,
            MemoryBudget ofRestores,
            Function<Location, Trials> trials,
            RandomGenerator random) {
        this.trials = trials;
        this.archives = archives;
        this.governor = governor;
        this.random = random;
        checking = governor.newFlow(Urgency.AUDIT);
        long share = (long) (ofRestores.limitBytes() * SHARE_OF_MEMORY);
        comparingMemory = ofRestores.branch("comparing", share);
        readingMemory = ofRestores.branch("reading back", share / 2);
        mergingMemory = ofRestores.branch("merging", share);
        copyingMemory = ofRestores.branch("copying", share);
        sweeping = archives.loop().repeat(TURN, this::sweep);
        cluster.handle(TakeTurn.class, Role.NODE, this::takeTurn);
    }

    public void configure(long newBytesPerSecondMax, boolean isAdaptive) {
        bytesPerSecondMax = newBytesPerSecondMax;
        adaptive = isAdaptive;
    }

    @Override
    public void close() {
        sweeping.cancel();
    }

    private CompletableFuture<Turn> takeTurn(TakeTurn call) {
        if (call.task() instanceof Task.Restore(Trial trial) && !Trial.fitsANode(trial.bytes())) {
            return Futures.failed(
                    ErrorCode.UNAVAILABLE, "the drill's sample is too large for a node, and no worker is left");
        }
        Site site = sites.computeIfAbsent(call.location(), Site::new);
        Attempt earlier = site.betweenTurns.remove(call.attempt());
        Reservation room = earlier != null ? earlier.room : reserveFor(call.task());
        if (room == null) {
            return Futures.failed(ErrorCode.OVERLOADED, "other work holds the memory for reading backups");
        }
        Attempt attempt = earlier != null
                ? earlier
                : new Attempt(
                        site, room, call.task(), trials.apply(call.location()), random.nextLong(), sourceOf(call));
        attempt.turnAtNanos = archives.loop().nanoTime();
        return attempt.run.thenCompose(run -> afterStep(call, attempt, run)).whenComplete((turn, failure) -> {
            attempt.turnAtNanos = archives.loop().nanoTime();
            if (failure != null
                    || turn.answer() != null
                    || site.betweenTurns.putIfAbsent(call.attempt(), attempt) != null) {
                attempt.end();
            }
        });
    }

    private @Nullable OpenCollection sourceOf(TakeTurn call) {
        return call.task() instanceof Task.Copy copy && copy.source() != null
                ? new OpenCollection(
                        archives, Location.parse(copy.source(), call.location().keyFile()))
                : null;
    }

    private @Nullable Reservation reserveFor(Task task) {
        return switch (task) {
            case Task.ReadBack read ->
                MergeId.isMerged(read.backupId())
                        ? comparingMemory.tryReserve(BYTES_TO_READ_CHAIN)
                        : readingMemory.tryReserve(BYTES_TO_READ_BACK);
            case Task.Copy _ -> copyingMemory.tryReserve(BYTES_TO_READ_CHAIN);
            // It runs in a process of its own.
            case Task.Restore _ -> readingMemory.tryReserve(0);
            case Task.Compare _ -> comparingMemory.tryReserve(BYTES_TO_READ_CHAIN);
            case Task.PlanMerge _, Task.MergeSlice _, Task.CompleteMerge _ ->
                mergingMemory.tryReserve(BYTES_TO_READ_CHAIN + MergeSlice.FILE_BYTES);
        };
    }

    private CompletableFuture<Turn> goOn(TakeTurn call, Attempt attempt, Performer.Run run) {
        if (run.answer() != null || archives.loop().nanoTime() - attempt.turnAtNanos > TURN.toNanos()) {
            return completedFuture(new Turn(run.answer()));
        }
        boolean writes = call.task() instanceof Task.MergeSlice || call.task() instanceof Task.Copy;
        Flow flow = limited(writes ? attempt.site.merging : checking, call.rate());
        Duration delay = flow.delay();
        if (delay.isPositive()) {
            return Futures.delay(archives.loop(), delay.compareTo(Governor.PERIOD) < 0 ? delay : Governor.PERIOD)
                    .thenCompose(_ -> goOn(call, attempt, run));
        }
        int stepBytes = flow.stepBytes(STEP_BYTES_MAX);
        attempt.step = archives.blocking(call.location())
                .call(() -> run.advance(stepBytes))
                .thenAccept(bytes -> flow.charge(attempt.site.toCharge(bytes)));
        return afterStep(call, attempt, run);
    }

    /** A step of a long chain may read for minutes. Its turns end meanwhile, unless nothing is read in them. */
    private CompletableFuture<Turn> afterStep(TakeTurn call, Attempt attempt, Performer.Run run) {
        CompletableFuture<Boolean> ended = attempt.step.thenApply(_ -> true);
        long readBefore = attempt.site.collection.bytesRead();
        Loop.Timer looking = archives.loop().repeat(TURN, () -> {
            if (attempt.site.collection.bytesRead() != readBefore) {
                ended.complete(false);
            }
        });
        return ended.whenComplete((_, _) -> looking.cancel())
                .thenCompose(hasEnded -> hasEnded ? goOn(call, attempt, run) : completedFuture(new Turn(null)));
    }

    private Flow limited(Flow flow, JobRate rate) {
        long most = rate.most() == 0 ? bytesPerSecondMax : Math.min(rate.most(), bytesPerSecondMax);
        long least = rate.least() == 0 ? LEAST_BYTES_PER_SECOND : rate.least();
        flow.setLimits(adaptive ? least : most, most);
        return flow;
    }

    /** Lets go of the tasks that nobody has asked for again, and of idle collections. */
    private void sweep() {
        for (Site site : List.copyOf(sites.values())) {
            site.betweenTurns.values().removeIf(attempt -> {
                boolean forgotten = archives.loop().nanoTime() - attempt.turnAtNanos > TURN.toNanos();
                if (forgotten) {
                    attempt.end();
                }
                return forgotten;
            });
            if (site.attempts == 0 && !site.usedLately) {
                sites.remove(site.collection.location());
                site.collection.close();
                site.merging.close();
            }
            site.usedLately = false;
        }
    }
}
