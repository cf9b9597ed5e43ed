package io.stillframe.gateway.cuts;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.Roster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's part in finding cut transactions. Any thread may call it, and its futures complete on the control loop. */
public final class Cuts {
    /** For how long a cut is remembered, and so the longest pause inside a transaction that is covered. */
    public static final Duration MEMORY = Duration.ofMinutes(1);

    private static final Duration TICK = Duration.ofMillis(250);
    private static final long RENEWAL_NANOS = Duration.ofSeconds(4).toNanos();
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final Duration CHECK_PAUSE = Duration.ofMillis(5);
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(1);

    /** Asks a node what a connection that has just been opened elsewhere may be going on with. */
    record CheckForCuts(long run, Topic topic) implements Call<Suspicion> {}

    private record Started(Cluster cluster, Keepers keepers, long run) {}

    private final Loop loop;
    private final Trails trails;
    private final Rounds<Call.Ok> notes = new Rounds<>(this::sendNote);
    private final Map<Topic, Rounds<Suspicion>> inquiries = new HashMap<>();
    private @Nullable Started started;
    private long sequence;
    private List<Topic> lastNoted = List.of();
    private long lastNotedNanos;
    private boolean leaving;

    public Cuts(Loop control) {
        loop = control;
        trails = new Trails(loop::nanoTime);
    }

    /** Call it on the control loop, once the node is in a cluster. */
    public void start(Cluster cluster, Roster roster, NoteStore store, long run) {
        started = new Started(cluster, new Keepers(cluster, roster), run);
        Notebook notebook = new Notebook(cluster, store);
        cluster.handle(
                CheckForCuts.class,
                Role.NODE,
                call -> call.run == run
                        ? await(trails.new Check(call.topic))
                        : CompletableFuture.completedFuture(Suspicion.UNLIMITED));
        loop.repeat(TICK, () -> {
            notebook.tidy();
            renewNote();
        });
    }

    public long nanoTime() {
        return loop.nanoTime();
    }

    public Trails.Trail newTrail(String sender) {
        return trails.new Trail(sender);
    }

    /** Completes once the keepers have a note of every transaction that has begun. */
    public CompletableFuture<?> note() {
        return CompletableFuture.allOf().thenComposeAsync(_ -> notes.join(), loop);
    }

    /** What a connection that is open by now may be going on with. It fails if the keepers cannot be reached. */
    public CompletableFuture<Suspicion> inquire(Topic topic) {
        return CompletableFuture.allOf()
                .thenComposeAsync(
                        _ -> inquiries
                                .computeIfAbsent(topic, _ -> new Rounds<>(() -> patiently(it -> ask(it, topic))))
                                .join(),
                        loop);
    }

    /** Takes back what the node's connections have ended in good order, so that its stop casts no doubt. It never fails. */
    public CompletableFuture<Void> leave() {
        CompletableFuture<?> sent = CompletableFuture.allOf()
                .thenComposeAsync(
                        _ -> {
                            leaving = true;
                            return sequence == 0 ? CompletableFuture.completedFuture(new Call.Ok()) : notes.join();
                        },
                        loop);
        return Futures.withTimeout(loop, sent, LEAVE_TIMEOUT, "the last note")
                .handle((_, _) -> true)
                .thenAccept(_ -> {});
    }

    private void renewNote() {
        List<Topic> topics = trails.topics(leaving);
        if (!topics.equals(lastNoted) || (!topics.isEmpty() && loop.nanoTime() - lastNotedNanos > RENEWAL_NANOS)) {
            notes.join();
        }
    }

    private CompletableFuture<Call.Ok> sendNote() {
        return patiently(it -> {
            Note note = new Note(it.cluster.nodeId(), it.run, ++sequence, trails.topics(leaving));
            long sentNanos = loop.nanoTime();
            return it.keepers
                    .callMajority(new Notebook.KeepNote(note, leaving), _ -> false)
                    .thenApply(answers -> {
                        trails.onNoted(note.topics(), sentNanos);
                        lastNoted = note.topics();
                        lastNotedNanos = sentNanos;
                        return answers.getFirst();
                    });
        });
    }

    private <T> CompletableFuture<T> patiently(Function<Started, CompletableFuture<T>> action) {
        return Futures.retry(
                loop,
                PATIENCE,
                RETRY_PAUSE,
                _ -> true,
                () -> started == null
                        ? Futures.failed(ErrorCode.UNAVAILABLE, "this node is starting")
                        : action.apply(started));
    }

    private static CompletableFuture<Suspicion> ask(Started it, Topic topic) {
        return it.keepers
                .callMajority(new Notebook.FetchNotes(), Notebook.Notes::isNew)
                .thenCompose(answers -> Futures.all(newestOf(answers).stream()
                        .filter(note -> note.topics().contains(topic))
                        .map(note -> it.cluster
                                .call(note.node(), new CheckForCuts(note.run(), topic), CHECK_TIMEOUT)
                                .exceptionally(_ -> Suspicion.UNLIMITED))
                        .toList()))
                .thenApply(Suspicion::ofAll);
    }

    private static Collection<Note> newestOf(List<Notebook.Notes> answers) {
        Map<Long, Note> byRun = new LinkedHashMap<>();
        for (Notebook.Notes answer : answers) {
            answer.notes().forEach(note -> byRun.merge(note.run(), note, Cuts::newer));
        }
        return byRun.values();
    }

    /** One that was read from a disk may be older or newer than any other. */
    private static Note newer(Note one, Note other) {
        if (one.sequence() != Note.UNORDERED && other.sequence() != Note.UNORDERED) {
            return one.sequence() > other.sequence() ? one : other;
        }
        List<Topic> both =
                Stream.concat(one.topics().stream(), other.topics().stream()).toList();
        return new Note(one.node(), one.run(), Note.UNORDERED, both);
    }

    private CompletableFuture<Suspicion> await(Trails.Check check) {
        Suspicion result = check.result();
        return result == null
                ? Futures.delay(loop, CHECK_PAUSE).thenCompose(_ -> await(check))
                : CompletableFuture.completedFuture(result);
    }
}
