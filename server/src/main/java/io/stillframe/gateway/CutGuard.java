package io.stillframe.gateway;

import io.stillframe.gateway.cuts.Cuts;
import io.stillframe.gateway.cuts.Suspicion;
import io.stillframe.gateway.cuts.Topic;
import io.stillframe.gateway.cuts.Topic.Kind;
import io.stillframe.gateway.cuts.Trails;
import io.stillframe.net.Bearer;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * For one connection of a library that silently goes on after a break: leaves a trail of its transactions, and refuses
 * what may be the rest of another connection's. Only the connection's loop uses it.
 */
final class CutGuard {
    /** The starts of the names that those libraries give. */
    private static final List<String> LIBRARIES = List.of("lettuce", "ioredis", "iovalkey", "node-redis");

    /** The others drop the rest of a MULTI that they sent in one piece, if some of its replies have come. */
    private static final String RESENDS_ANY_TAIL = "lettuce";

    private static final long REFUSAL_NANOS = Duration.ofSeconds(5).toNanos();
    private static final int WRITES_MAX = 1024;

    static final Reply CUT_EXEC = new Reply.Failure(
            ErrorCode.UNKNOWN,
            "a connection of this client library broke inside a"
                    + " transaction, and this EXEC may be its rest, so it was not run. If the library had sent it before, that"
                    + " copy may have run. Read the keys, and start again from WATCH or MULTI");

    private static final String CUT_WRITE = "a connection of this client library may have"
            + " broken inside MULTI, and this write may belong to that. Start the transaction again, or else retry in 5 s";

    private final Cuts cuts;
    private final Executor loop;
    private final String sender;
    private final boolean resendsAnyTail;
    private final Trails.Trail trail;
    private final long greetedNanos;

    /** Until the connection has shown that it is not in the middle of such a transaction. */
    private final Map<Kind, Doubt> doubts = new EnumMap<>(Kind.class);

    private final List<Integer> writes = new ArrayList<>(0);
    private int overwritten;
    private int watchCount;
    private @Nullable CompletableFuture<Reply> unansweredMulti;
    private @Nullable Long refusedNanos;

    private record Doubt(CompletableFuture<Suspicion> answer, boolean isSecondTry) {}

    private CutGuard(Cuts cuts, Executor loop, String library, Bearer bearer) {
        this.cuts = cuts;
        this.loop = loop;
        sender = library + (bearer instanceof Bearer.NamedUser(String name) ? " user " + name : " role " + bearer);
        resendsAnyTail = library.equals(RESENDS_ANY_TAIL);
        trail = cuts.newTrail(sender);
        greetedNanos = cuts.nanoTime();
        for (Kind kind : Kind.values()) {
            doubts.put(kind, new Doubt(cuts.inquire(new Topic(sender, kind)), false));
        }
    }

    /** Null for a library that tells its program of a break. The inquiries begin now, beside the rest of the greeting. */
    static @Nullable CutGuard of(Cuts cuts, Executor loop, String libraryName, Bearer bearer) {
        return LIBRARIES.stream()
                .filter(libraryName.toLowerCase(Locale.ROOT)::startsWith)
                .findAny()
                .map(library -> new CutGuard(cuts, loop, library, bearer))
                .orElse(null);
    }

    Trails.Trail trail() {
        return trail;
    }

    boolean hasDoubts() {
        if (!doubts.isEmpty() && refusedNanos == null && cuts.nanoTime() - greetedNanos > Cuts.MEMORY.toNanos()) {
            doubts.clear();
        }
        return !doubts.isEmpty();
    }

    /** What must complete before the command can be judged, if anything. */
    @Nullable
    CompletableFuture<?> awaitedBy(Command command, boolean inMulti) {
        Kind kind = inMulti ? Kind.WATCH : Kind.MULTI;
        Doubt doubt = doubts.get(kind);
        if (doubt == null || !(command == Command.EXEC || (!inMulti && command.access == Command.Access.WRITE))) {
            return null;
        }
        if (doubt.answer.isCompletedExceptionally() && !doubt.isSecondTry) {
            doubt = new Doubt(cuts.inquire(new Topic(sender, kind)), true);
            doubts.put(kind, doubt);
        }
        if (doubt.answer.isDone()) {
            return null;
        }
        if (inMulti) {
            // Its client now waits for this node, and that silence must not pass for a break.
            trail.end(writes, watchCount);
        }
        return doubt.answer;
    }

    /** Throws {@link Refusal} if it may be the rest of a MULTI. */
    void onWrite(List<byte[]> words, boolean inMulti) {
        if (inMulti) {
            remember(words);
        } else if (doubts.containsKey(Kind.MULTI)) {
            Suspicion suspicion = suspicionOf(Kind.MULTI);
            long nowNanos = cuts.nanoTime();
            if (refusedNanos == null
                    && (suspicion.unlimited() || suspicion.writes().contains(hashOf(words)))) {
                refusedNanos = nowNanos;
            }
            if (refusedNanos != null && nowNanos - refusedNanos < REFUSAL_NANOS) {
                throw new Refusal(ErrorCode.UNAVAILABLE, CUT_WRITE);
            }
            endDoubtOfMulti();
        }
    }

    RedisOperation watch(Transaction transaction, List<Key> keys) {
        endDoubtOfMulti();
        watchCount++;
        long serial = trail.serial();
        return transaction.watch(
                keys, noted(Kind.WATCH), (timestamps, tag) -> trail.onWatched(serial, keys, timestamps, tag));
    }

    /** Its reply waits for the keepers, since a library sends again only what has not been answered. */
    RedisOperation multi(Transaction transaction) {
        endDoubtOfMulti();
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        unansweredMulti = reply;
        if (resendsAnyTail) {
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
                    transaction.giveUp();
                    reply.complete(new Reply.Failure(ErrorCode.UNAVAILABLE, Futures.messageOf(failure)));
                }
                reply.complete(Reply.OK);
            });
        }
    }

    RedisOperation exec(Transaction transaction) {
        Suspicion suspicion = doubts.containsKey(Kind.WATCH) ? suspicionOf(Kind.WATCH) : Suspicion.NONE;
        boolean mayLackAWatch =
                !writes.isEmpty() && suspicion.writes().contains(Suspicion.hashUnder(watchCount, writes.getFirst()));
        end(mayLackAWatch || suspicion.unlimited() ? List.of() : writes);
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
        boolean mayBeCut = doubt != null && !suspicionOf(Kind.MULTI).equals(Suspicion.NONE);
        if (mayBeCut) {
            doubts.clear();
            refusedNanos = null;
        }
        return mayBeCut;
    }

    /** For DISCARD, and UNWATCH outside MULTI. */
    void discard() {
        end(writes);
    }

    /** Keeps the first, and the last ones. */
    private void remember(List<byte[]> words) {
        if (writes.isEmpty() || (resendsAnyTail && writes.size() < WRITES_MAX)) {
            writes.add(hashOf(words));
        } else if (resendsAnyTail) {
            overwritten = overwritten % (WRITES_MAX - 1) + 1;
            writes.set(overwritten, hashOf(words));
        }
    }

    private void end(List<Integer> run) {
        trail.end(run, watchCount);
        watchCount = 0;
        writes.clear();
        overwritten = 0;
        doubts.remove(Kind.WATCH);
        CompletableFuture<Reply> reply = unansweredMulti;
        unansweredMulti = null;
        if (reply != null) {
            reply.complete(Reply.OK);
        }
    }

    private void endDoubtOfMulti() {
        doubts.remove(Kind.MULTI);
        refusedNanos = null;
    }

    private CompletableFuture<?> noted(Kind kind) {
        return trail.begin(kind) ? CompletableFuture.allOf() : cuts.note().whenCompleteAsync((_, _) -> {}, loop);
    }

    private Suspicion suspicionOf(Kind kind) {
        Doubt doubt = doubts.get(kind);
        return doubt != null && doubt.answer.state() == Future.State.SUCCESS
                ? doubt.answer.resultNow()
                : Suspicion.UNLIMITED;
    }

    private static int hashOf(List<byte[]> words) {
        CRC32C hash = new CRC32C();
        for (byte[] word : words) {
            hash.update(word);
            hash.update(word.length);
        }
        return (int) hash.getValue();
    }
}
