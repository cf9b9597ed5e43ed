package io.stillframe.backup.schedule;

import io.stillframe.access.AuditEvent;
import io.stillframe.access.AuditLog;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.prune.Sanction;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's right to prune one place by one version of a schedule. The loop grants and withdraws it, and the worker asks after
 * each reading of the log. It is a lease, so that of a leader which has been replaced runs out by itself.
 */
final class DeletionPermit implements Sanction {
    private static final int IDS_PER_EVENT = 40;

    private final long schedule;
    private final Location place;
    private final AuditLog log;
    private final String node;
    private final LongSupplier steadyNanos;
    private final Runnable precondition;

    private @Nullable Long validUntilNanos;
    private boolean wanted;
    private boolean withdrawn;

    /** Whether an entry has been sent that the store may yet add to the log. */
    private boolean inDoubt;

    /** @param precondition runs on the worker before each deletion, and may throw to stop it */
    DeletionPermit(Term term, long schedule, Location place, Runnable precondition) {
        this.schedule = schedule;
        this.place = place;
        this.precondition = precondition;
        log = term.cluster().auditLog();
        node = "node " + term.cluster().nodeId();
        steadyNanos = term.steadyNanos();
    }

    @Override
    public synchronized boolean isInForce() {
        boolean inForce = !withdrawn && validUntilNanos != null && steadyNanos.getAsLong() - validUntilNanos < 0;
        wanted |= !inForce;
        return inForce;
    }

    @Override
    public void announce(List<String> ids) {
        precondition.run();
        eventsOf(ids).map(log::save).forEach(CompletableFuture::join);
    }

    @Override
    public void offer(Runnable entry) {
        synchronized (this) {
            if (!isInForce()) {
                throw ArchiveException.refused("the schedule was changed, or this node may no longer lead");
            }
            inDoubt = true;
        }
        entry.run();
        synchronized (this) {
            inDoubt = false;
        }
    }

    @Override
    public void onEnded(List<String> ids, @Nullable RuntimeException failure) {
        eventsOf(ids).forEach(start -> log.record(start.ended(failure)));
    }

    synchronized void extendTo(long nanos) {
        validUntilNanos = nanos;
    }

    /** Whether a worker has had something to delete, and no right to, since this was last asked. */
    synchronized boolean takeWanted() {
        boolean was = wanted && !withdrawn;
        wanted = false;
        return was;
    }

    /** No entry is sent after this. */
    synchronized void withdraw() {
        withdrawn = true;
    }

    synchronized boolean isWithdrawn() {
        return withdrawn;
    }

    synchronized boolean isInDoubt() {
        return inDoubt;
    }

    private Stream<AuditEvent> eventsOf(List<String> ids) {
        return ids.stream()
                .gather(Gatherers.windowFixed(IDS_PER_EVENT))
                .map(some -> AuditEvent.deletion("schedule:" + schedule, node, place.uri(), some));
    }
}
