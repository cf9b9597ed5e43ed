package io.stillframe.gateway;

import io.stillframe.gateway.cuts.Cuts;
import io.stillframe.gateway.cuts.Finding;
import io.stillframe.gateway.cuts.Holding;
import io.stillframe.gateway.cuts.Suspicion;
import io.stillframe.gateway.cuts.Topic;
import io.stillframe.gateway.cuts.Topic.Kind;
import io.stillframe.gateway.cuts.Trails;
import io.stillframe.gateway.cuts.Writes;
import io.stillframe.net.Bearer;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * For one connection of a library that may silently go on after a break: leaves a trail of its transactions, and refuses
 * what may be the rest of another connection's. Only the connection's loop uses it.
 */
final class CutGuard {
    /** The starts of the names of the libraries that are known to fail a transaction whose connection breaks. */
    private static final List<String> REPORT_BREAKS = List.of("jedis");

    /** Each of these casts doubt only on itself. All others count as one, so that names cannot fill the notes. */
    private static final List<String> TOLD_APART =
            List.of("lettuce", "ioredis", "iovalkey", "node-redis", "glide", "redis-py");

    /** These show their program an error inside MULTI. The others may go on filling it, however long they are refused. */
    private static final List<String> REPORT_ERRORS = List.of("ioredis", "iovalkey", "node-redis", "glide");

    /**
     * It sends each command of a MULTI by itself, so one that comes in one piece is noted as open too. At a reset it drops its
     * oldest unanswered command and sends the others again, so it can also lose a MULTI that no node has seen.
     */
    private static final String SENDS_PIECES = "lettuce";

    /** Its health check reconnects silently between commands. It never parts a MULTI, or sends a watched one again. */
    private static final String LOSES_ONLY_WATCHES = "redis-py";

    private static final long REFUSAL_NANOS = Duration.ofSeconds(5).toNanos();

    static final Reply CUT_EXEC = new Reply.Failure(
            ErrorCode.UNKNOWN,
            "a connection of this client library broke inside a"
                    + " transaction, and this EXEC may be its rest, so it was not run. If the library had sent it before, that"
                    + " copy may have run. Read the keys, and start again from WATCH or MULTI");

    private static final String CUT_WRITE = "a connection of this client library may have broken inside MULTI, and this"
            + " write may belong to that. Start the transaction again, or else send DISCARD, or retry for up to a minute";

    private static final String AFTER_REFUSED_MULTI =
            "this connection's MULTI was refused, and this write may belong to it. Send MULTI again, or DISCARD";

    private final Cuts cuts;
    private final Executor loop;
    private final String sender;
    private final boolean sendsPieces;
    private final boolean losesOnlyWatches;
    private final boolean reportsErrors;
    private final Trails.Trail trail;
    private final Writes writes;
    private final long greetedNanos;

    /** Until the connection has shown that it is not in the middle of such a transaction. */
    private final Map<Kind, Doubt> doubts = new EnumMap<>(Kind.class);

    private int watchCount;
    private @Nullable CompletableFuture<?> noteOfMulti;
    private @Nullable CompletableFuture<Reply> unansweredMulti;
    private @Nullable Lookahead lookahead;
    private @Nullable Long refusedNanos;

    /** Whether it may still be inside a cut MULTI, as far as its library knows. */
    private boolean hasRefused;

    /** Some clients are outside a MULTI that got an error, and others go on with it. So writes neither run nor queue. */
    private @Nullable Long refusedMultiNanos;

    private final class Doubt {
        final long era = cuts.era();
        final boolean isSecondTry;
        final Holding suspicion = cuts.newHolding();
        final CompletableFuture<?> inquiry;
        List<Finding.Witness> witnesses = List.of();
        boolean isBlind;

        /** Whether the first write, or the first EXEC, may be a part of a transaction that has ended elsewhere. */
        @Nullable
        CompletableFuture<Boolean> repeats;

        Doubt(Kind kind, boolean isSecondTry) {
            this.isSecondTry = isSecondTry;
            suspicion.set(Suspicion.UNLIMITED);
            inquiry = cuts.inquire(new Topic(sender, kind))
                    .thenAcceptAsync(
                            finding -> {
                                if (doubts.get(kind) == this) {
                                    suspicion.set(finding.suspicion());
                                    witnesses = finding.witnesses();
                                    isBlind = finding.isBlind();
                                }
                            },
                            loop);
        }

        boolean mayRepeat() {
            return repeats != null && repeats.getNow(true);
        }
    }

    private CutGuard(Cuts cuts, Executor loop, String library, Bearer bearer) {
        this.cuts = cuts;
        this.loop = loop;
        sender = library + (bearer instanceof Bearer.NamedUser(String name) ? " user " + name : " role " + bearer);
        sendsPieces = library.equals(SENDS_PIECES);
        losesOnlyWatches = library.equals(LOSES_ONLY_WATCHES);
        reportsErrors = REPORT_ERRORS.contains(library);
        trail = cuts.newTrail(sender);
        writes = trail.writes();
        greetedNanos = cuts.nanoTime();
        inquire(Kind.WATCH, false);
        if (!losesOnlyWatches) {
            inquire(Kind.MULTI, false);
        }
    }

    /** Null without a name, and for a library that reports a break. The inquiries begin now, beside the rest of the greeting. */
    static @Nullable CutGuard of(Cuts cuts, Executor loop, String libraryName, Bearer bearer) {
        String name = libraryName.toLowerCase(Locale.ROOT);
        if (name.isEmpty() || REPORT_BREAKS.stream().anyMatch(name::startsWith)) {
            return null;
        }
        return new CutGuard(
                cuts,
                loop,
                TOLD_APART.stream().filter(name::startsWith).findAny().orElse("other"),
                bearer);
    }

    Trails.Trail trail() {
        return trail;
    }

    @Nullable
    Lookahead lookahead() {
        return lookahead == null || lookahead.isOver() ? null : lookahead;
    }

    boolean hasDoubts() {
        return !doubts.isEmpty();
    }

    void expireDoubts() {
        if (hasDoubts() && cuts.nanoTime() - greetedNanos > Cuts.MEMORY.toNanos() && !isRefusing()) {
            endDoubt(Kind.WATCH);
            endDoubtOfMulti();
        }
        if (refusedMultiNanos != null && cuts.nanoTime() - refusedMultiNanos > Cuts.MEMORY.toNanos()) {
            endsRefusedMulti();
        }
    }

    /** Returns whether a MULTI had been refused, and nothing since has shown that its client is outside it. */
    boolean endsRefusedMulti() {
        if (refusedMultiNanos == null) {
            return false;
        }
        refusedMultiNanos = null;
        trail.dropMulti();
        return true;
    }

    void endDoubts() {
        endDoubt(Kind.WATCH);
        endDoubtOfMulti();
        hasRefused = false;
    }

    /** What must complete before the command can be judged, if anything. It is asked again after each. */
    @Nullable
    CompletableFuture<?> awaitedBy(Command command, List<byte[]> words, boolean inMulti) {
        if (command == Command.MULTI && !inMulti) {
            // Its replies can be lost from any point on, so the note comes before the first, and before EXEC can run.
            noteOfMulti = noteOfMulti == null ? noted(Kind.ENDED_MULTI) : noteOfMulti;
            return noteOfMulti.isDone() ? null : noteOfMulti;
        }
        expireDoubts();
        Kind kind = inMulti ? Kind.WATCH : Kind.MULTI;
        Doubt doubt = doubts.get(kind);
        if (doubt == null || !(command == Command.EXEC || (!inMulti && command.access == Command.Access.WRITE))) {
            return null;
        }
        if (doubt.repeats == null && doubt.era != cuts.era()) {
            doubt = inquire(kind, false);
        } else if (!inMulti && outlastsRefusal(doubt)) {
            refusedNanos = null;
            doubt = inquire(kind, false);
        } else if (doubt.inquiry.isCompletedExceptionally() && !doubt.isSecondTry) {
            doubt = inquire(kind, true);
        }
        boolean isJudged = inMulti || (command != Command.EXEC && cuts.whyShutIn(doubt.era) == null);
        if (doubt.inquiry.isDone() && doubt.repeats == null && isJudged) {
            doubt.repeats = inMulti ? repeatsMulti(doubt) : repeatsTail(doubt, Writes.hashOf(words));
        }
        CompletableFuture<?> awaited = doubt.repeats == null ? doubt.inquiry : doubt.repeats;
        if (awaited.isDone()) {
            return null;
        }
        if (inMulti) {
            // Its client now waits for this node, and that silence must not pass for a break.
            trail.end(watchCount, false);
        }
        return awaited;
    }

    /** Throws {@link Refusal} if it may be the rest of a MULTI. */
    void onWrite(List<byte[]> words, boolean inMulti) {
        if (inMulti) {
            trail.onWrite(Writes.hashOf(words));
            return;
        }
        if (refusedMultiNanos != null) {
            throw new Refusal(ErrorCode.UNAVAILABLE, AFTER_REFUSED_MULTI);
        }
        Doubt doubt = doubts.get(Kind.MULTI);
        if (doubt != null) {
            String whyShut = cuts.whyShutIn(doubt.era);
            if (whyShut != null) {
                throw new Refusal(ErrorCode.UNAVAILABLE, whyShut);
            }
            if (refusedNanos == null && doubt.mayRepeat()) {
                refusedNanos = cuts.nanoTime();
                hasRefused = true;
            }
            if (isRefusing() || outlastsRefusal(doubt)) {
                throw new Refusal(ErrorCode.UNAVAILABLE, CUT_WRITE);
            }
            endDoubtOfMulti();
        }
    }

    RedisOperation watch(Transaction transaction, List<Key> keys) {
        onOutsideMulti();
        watchCount++;
        long serial = trail.serial();
        return transaction.watch(
                keys,
                noted(Kind.WATCH, watchCount == 1 ? Kind.ENDED_WATCH : Kind.ENDED_WATCHES),
                (timestamps, tag) -> trail.onWatched(serial, keys, timestamps, tag));
    }

    /** Its reply waits for the keepers, since a library sends again only what has not been answered. */
    RedisOperation multi(Transaction transaction) {
        onOutsideMulti();
        CompletableFuture<?> note = noteOfMulti;
        noteOfMulti = null;
        if (note != null && note.isCompletedExceptionally()) {
            return new RedisOperation.Answer(refuseMulti(transaction, note.exceptionNow()));
        }
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        unansweredMulti = reply;
        if (sendsPieces) {
            noteMulti(transaction);
        }
        return reply.isDone()
                ? new RedisOperation.Answer(reply.resultNow())
                : new RedisOperation.Lookup(List.of(), _ -> reply);
    }

    /** Says that the open MULTI, if there is one, has not come in one piece. */
    void noteMulti(Transaction transaction) {
        CompletableFuture<Reply> reply = unansweredMulti;
        unansweredMulti = null;
        if (reply != null) {
            long serial = trail.serial();
            noted(Kind.MULTI).whenComplete((_, failure) -> {
                // Once its EXEC has come, the replies to both must agree.
                if (failure != null && trail.serial() == serial) {
                    reply.complete(refuseMulti(transaction, failure));
                }
                reply.complete(Reply.OK);
            });
        }
    }

    RedisOperation exec(Transaction transaction) {
        Doubt doubt = doubts.get(Kind.WATCH);
        Suspicion suspicion = doubt == null ? Suspicion.NONE : doubt.suspicion.get();
        boolean mayLackAWatch = doubt != null && doubt.mayRepeat();
        end(mayLackAWatch || suspicion.unlimited());
        if (mayLackAWatch && !transaction.isAborted()) {
            return new RedisOperation.Answer(CUT_EXEC);
        }
        return suspicion.unlimited()
                ? transaction.refuse(CUT_EXEC)
                : transaction.execUnder(suspicion.watches(), CUT_EXEC);
    }

    /** For EXEC or DISCARD without MULTI. Returns whether that may have been on another connection. */
    boolean onStrayEnd() {
        Doubt doubt = doubts.get(Kind.MULTI);
        boolean mayBeCut = hasRefused
                || (doubt != null
                        && (!doubt.suspicion.get().equals(Suspicion.NONE)
                                || cuts.mayHaveEnded(doubt.witnesses, new Topic(sender, Kind.ENDED_MULTI))));
        if (mayBeCut) {
            endDoubts();
        }
        return mayBeCut;
    }

    /** For DISCARD, and UNWATCH outside MULTI. */
    void discard() {
        end(false);
    }

    private CompletableFuture<Boolean> repeatsMulti(Doubt doubt) {
        Suspicion suspicion = doubt.suspicion.get();
        if (writes.isEmpty() || losesOnlyWatches) {
            return CompletableFuture.completedFuture(false);
        }
        return suspicion.writes().contains(writes.hashUnder(watchCount)) || (suspicion.unlimited() && watchCount == 0)
                ? CompletableFuture.completedFuture(true)
                : cuts.mayRepeatMulti(doubt.witnesses, sender, writes, watchCount);
    }

    /** Plain writes often equal those of some MULTI. So without a break to speak for it, a repeat must bring its EXEC. */
    private CompletableFuture<Boolean> repeatsTail(Doubt doubt, long hash) {
        Suspicion suspicion = doubt.suspicion.get();
        if (suspicion.unlimited() || suspicion.writes().contains((int) hash)) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Boolean> matches = cuts.mayRepeatWrite(doubt.witnesses, sender, hash);
        if (!sendsPieces && !matches.getNow(true)) {
            return matches;
        }
        Lookahead begun = new Lookahead(cuts, loop);
        lookahead = begun;
        if (!sendsPieces) {
            return matches.thenComposeAsync(hasPrint -> hasPrint ? begun.search() : begun.skip(), loop);
        }
        return matches.thenCombine(mayHaveLostAWatch(), Boolean::logicalOr)
                .thenComposeAsync(isSuspected -> isSuspected ? begun.search() : begun.glance(), loop);
    }

    private CompletableFuture<Boolean> mayHaveLostAWatch() {
        Doubt doubt = doubts.get(Kind.WATCH);
        if (doubt == null) {
            return CompletableFuture.completedFuture(false);
        }
        Doubt current = doubt.era == cuts.era() ? doubt : inquire(Kind.WATCH, false);
        return current.inquiry.handleAsync(
                (_, _) -> current.suspicion.get().unlimited()
                        || !current.suspicion.get().watches().isEmpty(),
                loop);
    }

    private void end(boolean isRefused) {
        trail.end(watchCount, isRefused);
        trail.forgetWrites();
        watchCount = 0;
        endDoubt(Kind.WATCH);
        CompletableFuture<Reply> reply = unansweredMulti;
        unansweredMulti = null;
        if (reply != null) {
            reply.complete(Reply.OK);
        }
    }

    private Doubt inquire(Kind kind, boolean isSecondTry) {
        endDoubt(kind);
        Doubt doubt = new Doubt(kind, isSecondTry);
        doubts.put(kind, doubt);
        return doubt;
    }

    private void endDoubt(Kind kind) {
        Doubt doubt = doubts.remove(kind);
        if (doubt != null) {
            doubt.suspicion.set(Suspicion.NONE);
        }
    }

    private void endDoubtOfMulti() {
        endDoubt(Kind.MULTI);
        refusedNanos = null;
        if (lookahead != null) {
            lookahead.giveUp();
            lookahead = null;
        }
    }

    private void onOutsideMulti() {
        endDoubtOfMulti();
        endsRefusedMulti();
        hasRefused = false;
    }

    /** Whether its refusal has run out, and must begin again if a MULTI that was cut open is still suspected. */
    private boolean outlastsRefusal(Doubt doubt) {
        return refusedNanos != null
                && !isRefusing()
                && !reportsErrors
                && !doubt.isBlind
                && doubt.suspicion.get().unlimited();
    }

    private boolean isRefusing() {
        return refusedNanos != null && cuts.nanoTime() - refusedNanos < REFUSAL_NANOS;
    }

    private CompletableFuture<?> noted(Kind... kinds) {
        CompletableFuture<?> note = cuts.begin(trail, kinds);
        return note == null ? CompletableFuture.allOf() : note.whenCompleteAsync((_, _) -> {}, loop);
    }

    private Reply refuseMulti(Transaction transaction, Throwable failure) {
        transaction.refuseMulti();
        trail.forgetWrites();
        refusedMultiNanos = cuts.nanoTime();
        return new Reply.Failure(ErrorCode.UNAVAILABLE, Futures.messageOf(failure));
    }
}
