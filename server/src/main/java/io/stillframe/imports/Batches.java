package io.stillframe.imports;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.backup.api.ImportCalls;
import io.stillframe.backup.restore.Loader;
import io.stillframe.backup.restore.ReportRows;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.CollectionThreads;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The batches of imports on one node. They use the memory and the rate of its restores. */
public final class Batches {
    /** A command that has said nothing of a batch for this long is taken for dead. If it is not, it sends the rows again. */
    private static final Duration SILENCE = Duration.ofSeconds(10);

    private static final Duration MEMORY_WAIT = Duration.ofSeconds(5);
    private static final Duration TICK = Duration.ofSeconds(1);

    /** So that some are loaded while others arrive. */
    private static final int BATCHES_AT_ONCE = 4;

    /** A batch of this size fills one parcel. */
    private static final int BATCH_BYTES_MAX = 15 << 20;

    private static final int BATCH_BYTES_MIN = 64 << 10;
    private static final int STEPS_PER_BATCH = 4;

    /** The rest is for restores. */
    private static final double SHARE_OF_MEMORY = 0.75;

    private final Cluster cluster;
    private final Batch.Tools tools;
    private final MemoryBudget memory;
    private final Supplier<RandomGenerator> randoms;
    private final Map<Long, Batch> open = new TreeMap<>();

    private Batches(
            Cluster cluster,
            Loader loader,
            CollectionThreads threads,
            MemoryBudget restores,
            Supplier<RandomGenerator> randoms) {
        this.cluster = cluster;
        this.randoms = randoms;
        this.memory = restores.branch("imports", (long) (restores.limitBytes() * SHARE_OF_MEMORY));
        int stepBytes = Math.clamp(
                memory.limitBytes() / BATCHES_AT_ONCE / (STEPS_PER_BATCH + 1),
                BATCH_BYTES_MIN / STEPS_PER_BATCH,
                BATCH_BYTES_MAX / STEPS_PER_BATCH);
        this.tools = new Batch.Tools(
                cluster, loader, new Blocking(threads, "imports"), STEPS_PER_BATCH * stepBytes, stepBytes);
    }

    /** Takes batches from now on. */
    public static void serve(
            Cluster cluster,
            Loader loader,
            CollectionThreads threads,
            MemoryBudget restores,
            Supplier<RandomGenerator> randoms) {
        Batches batches = new Batches(cluster, loader, threads, restores, randoms);
        cluster.handle(ImportCalls.OpenBatch.class, Role.ADMIN, call -> batches.open(call.ticket()));
        cluster.handle(ImportCalls.SendRows.class, Role.ADMIN, call -> {
            batches.find(call.batch()).add(call.cargo());
            return completedFuture(new Call.Ok());
        });
        cluster.handle(ImportCalls.LoadBatch.class, Role.ADMIN, call -> batches.load(call.batch(), call.span()));
    }

    private CompletableFuture<ImportCalls.Opened> open(ImportCalls.Ticket ticket) {
        return cluster.callLeader(new ReportRows(ticket, null, null))
                .thenCompose(_ -> reserve())
                .thenApply(room -> {
                    // Random, so that a call from before a restart finds no batch.
                    long id = randoms.get().nextLong();
                    open.put(id, new Batch(tools, ticket, room));
                    forgetWhenIdle(id);
                    return new ImportCalls.Opened(id, tools.batchBytes());
                });
    }

    private CompletableFuture<Reservation> reserve() {
        CompletableFuture<Reservation> room = memory.reserve((long) tools.batchBytes() + tools.stepBytes());
        Loop.Timer patience = cluster.loop()
                .schedule(
                        MEMORY_WAIT,
                        () -> room.completeExceptionally(new StillframeException(
                                ErrorCode.OVERLOADED,
                                "other imports or restores hold the memory of node " + cluster.nodeId())));
        return Futures.on(cluster.loop(), room).whenComplete((_, _) -> patience.cancel());
    }

    private CompletableFuture<ImportCalls.Loading> load(long id, Span span) {
        return find(id).load(span)
                .whenComplete((done, failure) -> {
                    if (failure != null || done) {
                        forget(id);
                    }
                })
                .thenApply(ImportCalls.Loading::new);
    }

    private Batch find(long id) {
        Batch batch = open.get(id);
        if (batch == null || batch.isBusy()) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE, "node " + cluster.nodeId() + " does not expect that batch of rows");
        }
        return batch;
    }

    private void forgetWhenIdle(long id) {
        Batch batch = open.get(id);
        if (batch != null && batch.isIdleFor(SILENCE)) {
            forget(id);
        } else if (batch != null) {
            cluster.loop().schedule(TICK, () -> forgetWhenIdle(id));
        }
    }

    private void forget(long id) {
        requireNonNull(open.remove(id)).close();
    }
}
