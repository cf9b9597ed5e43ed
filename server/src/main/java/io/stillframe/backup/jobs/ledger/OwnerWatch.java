package io.stillframe.backup.jobs.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.OwnerSigns;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Keeps a staging copy from taking a collection from an owner that is at work. See journal/borrowed-full.md. */
public record OwnerWatch(Term term, Ledger ledger, Location collection) {
    /** Rounds come every three seconds, and the new owner's first is due within ten. */
    private static final Duration USUAL = Duration.ofMillis(3_500);

    /** After so long without a change, they come every eight. */
    private static final Duration IDLE_AFTER = Duration.ofSeconds(10);

    /** This counts from the last round, so little is left of it after a real failover. */
    private static final Duration IF_IDLE = Duration.ofSeconds(9);

    /** It has one of an idle cluster's rounds, whatever the clocks show, and one of a slow export's files. */
    private static final Duration LONGEST = Duration.ofMillis(8_500);

    private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(10);

    /** A closed cluster has no new writes to save, and would end the backups of the one that has. No force changes that. */
    public static void requireServing(Term term) {
        FindSuccessor.Reply fence = term.leader().settings().fence();
        if (fence != null && fence.closedBecause() != null) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "nothing was taken over, because this cluster is closed: " + fence.closedBecause()
                            + ". Check --addr, and see `stillframe status`");
        }
    }

    /** Fails if the owner is seen to write, and also if the collection cannot be read. It changes nothing. */
    public CompletableFuture<Void> requireQuiet() {
        return liveOwner()
                .exceptionally(failure -> {
                    throw new StillframeException(
                            ErrorCode.ERR, Trouble.of(failure).reason());
                })
                .thenAccept(owner -> owner.ifPresent(OwnerWatch::refuse));
    }

    /** The same for one who may do without the collection. */
    public CompletableFuture<Void> requireNoneSeen() {
        return liveOwner()
                .exceptionally(_ -> Optional.empty())
                .thenAccept(owner -> owner.ifPresent(OwnerWatch::refuse));
    }

    private CompletableFuture<Optional<String>> liveOwner() {
        long now = term.time();
        return look().thenCompose(first -> {
            Duration time = first.map(signs -> timeFor(signs, now)).orElse(Duration.ZERO);
            return !time.isPositive()
                    ? completedFuture(Optional.empty())
                    : Futures.delay(term.cluster().loop(), time)
                            .thenCompose(_ -> look())
                            .thenApply(second -> second.filter(signs -> signs.showsWorkSince(first.orElseThrow()))
                                    .map(OwnerSigns::owner));
        });
    }

    private Duration timeFor(OwnerSigns signs, long lookedAt) {
        // Where no rounds run beside an export, its files are the only sign, and they may be over four seconds apart.
        if (signs.hasExportFrom(signs.lastRound() + IF_IDLE.toNanos())) {
            return LONGEST;
        }
        boolean isIdle = signs.lastRound() - signs.lastChange() >= IDLE_AFTER.toNanos();
        long leftNanos = isIdle ? signs.lastRound() + IF_IDLE.toNanos() - term.time() : 0;
        long nanos = Math.clamp(leftNanos, USUAL.toNanos(), LONGEST.toNanos());
        // If this cluster's keys came from the backup that is still the newest, the watch began when it first saw that.
        OptionalLong seenAt = signs.hasExportFrom(signs.lastRound())
                ? OptionalLong.empty()
                : ledger.firstSaw(signs.owner(), signs.lastBackup());
        return Duration.ofNanos(
                seenAt.isEmpty()
                        ? nanos
                        : Math.min(nanos, (isIdle ? IF_IDLE : USUAL).toNanos() - (lookedAt - seenAt.getAsLong())));
    }

    private CompletableFuture<Optional<OwnerSigns>> look() {
        String clusterId = term.cluster().clusterId();
        long now = term.time();
        return Futures.withTimeout(
                term.cluster().loop(),
                term.archives()
                        .call(
                                collection.withKeyFile(null),
                                archive -> archive.ownership()
                                        .signsOfAnotherOwner(
                                                clusterId, now, (id, owner) -> id.contains(JobStore.tagOf(owner)))),
                LOOK_TIMEOUT,
                "checking " + collection.uri());
    }

    private static void refuse(String owner) {
        throw new StillframeException(
                ErrorCode.ERR,
                "nothing was taken over, because the collection's owner, " + owner
                        + ", has written to it in the last seconds."
                        + " Stop that one first or, to end its backups while it runs, add --force");
    }
}
