package io.stillframe.backup.readback;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.ReadBack;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.OpenCollection;
import io.stillframe.backup.work.Trouble;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.flow.Reservation;
import io.stillframe.governor.Flow;
import io.stillframe.governor.Governor;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads back the parts of backups that the coordinator gives this node. All of them share one flow of the governor. */
public final class PartChecker {
    /** A call is answered after about this long, with how far it came, so that silence means something at any rate. */
    static final Duration TURN = Duration.ofSeconds(10);

    /** As fast as a backup is sure to be written, so that reading keeps up with any schedule that is kept. */
    private static final long LEAST_BYTES_PER_SECOND = 31_000_000;

    private static final int STEP_BYTES_MAX = 1 << 20;
    /** What is read ahead, an index and a block. */
    private static final long BYTES_PER_CALL = 3 << 20;
    /** The rest of their budget stays with restores, even if a collection hangs. */
    private static final double SHARE_OF_MEMORY = 0.2;

    /** The first {@code skipped} sections of the span have been checked already. */
    record CheckPart(Location location, String backupId, Span span, int skipped) implements Call<Checked> {}

    /** {@code sections} counts the skipped ones too. */
    record Checked(int sections, boolean done, @Nullable String damage) {}

    private final Archives archives;
    private final Flow flow;
    private final MemoryBudget memory;

    public PartChecker(Cluster cluster, Archives archives, Flow flow, MemoryBudget ofRestores) {
        this.archives = archives;
        this.flow = flow;
        this.memory = ofRestores.branch("reading back", (long) (ofRestores.limitBytes() * SHARE_OF_MEMORY));
        cluster.handle(CheckPart.class, Role.NODE, this::check);
    }

    public void configure(long bytesPerSecondMax, boolean adaptive) {
        flow.setLimits(adaptive ? LEAST_BYTES_PER_SECOND : bytesPerSecondMax, bytesPerSecondMax);
    }

    private CompletableFuture<Checked> check(CheckPart call) {
        Reservation room = memory.tryReserve(BYTES_PER_CALL);
        if (room == null) {
            return Futures.failed(ErrorCode.OVERLOADED, "restores hold the memory for reading backups");
        }
        long sinceNanos = archives.loop().nanoTime();
        OpenCollection collection = new OpenCollection(archives, call.location());
        return collection
                .call(archive -> archive.readBack(call.backupId()).part(call.span(), call.skipped()))
                .thenCompose(part -> goOn(collection, part, sinceNanos))
                .exceptionallyCompose(PartChecker::damageOrFailure)
                .whenComplete((_, _) -> {
                    collection.close();
                    room.close();
                });
    }

    private CompletableFuture<Checked> goOn(OpenCollection collection, ReadBack.Part part, long sinceNanos) {
        if (part.isDone() || archives.loop().nanoTime() - sinceNanos > TURN.toNanos()) {
            return completedFuture(new Checked(part.sections(), part.isDone(), null));
        }
        Duration delay = flow.delay();
        if (delay.isPositive()) {
            return Futures.delay(archives.loop(), delay.compareTo(Governor.PERIOD) < 0 ? delay : Governor.PERIOD)
                    .thenCompose(_ -> goOn(collection, part, sinceNanos));
        }
        int stepBytes = flow.stepBytes(STEP_BYTES_MAX);
        return collection.call(_ -> part.check(stepBytes)).thenCompose(bytes -> {
            flow.charge(bytes);
            return goOn(collection, part, sinceNanos);
        });
    }

    private static CompletableFuture<Checked> damageOrFailure(Throwable failure) {
        Trouble trouble = Trouble.of(failure);
        return trouble.fatal()
                ? completedFuture(new Checked(0, false, trouble.reason()))
                : Futures.failed(ErrorCode.UNAVAILABLE, trouble.reason());
    }
}
