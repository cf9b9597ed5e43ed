package io.stillframe.gateway.cuts;

import io.stillframe.environment.Feature;
import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.gateway.cuts.Finding.Witness;
import io.stillframe.gateway.cuts.Topic.Kind;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Roster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A node's part in finding cut transactions. Any thread may call it, and its futures complete on the control loop. */
public final class Cuts {
    /** For how long a cut is remembered, and so the longest pause inside a transaction that is covered. */
    public static final Duration MEMORY = Duration.ofMinutes(1);

    /** The most that it takes of the budget for Redis commands. */
    private static final int PERCENT_OF_COMMANDS = 5;

    private static final Duration TICK = Duration.ofMillis(250);
    private static final long RENEWAL_NANOS = Duration.ofSeconds(4).toNanos();
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final Duration CHECK_PAUSE = Duration.ofMillis(5);
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration LEAVE_TIMEOUT = Duration.ofSeconds(1);

    /** Asks a node what a connection that has just been opened elsewhere may be going on with. */
    record CheckForCuts(long run, Topic topic) implements Call<Suspicion> {}

    private record Started(Cluster cluster, Keepers keepers, Repeats repeats, FormerSource formerSource, long run) {}

    private final Loop loop;
    private final MemoryBudget kept;
    private final Trails trails;
    private final Rounds<Call.Ok> notes = new Rounds<>(this::sendNote);
    private final Map<Topic, Rounds<Finding>> inquiries = new HashMap<>();
    private volatile @Nullable Started started;
    private long sequence;
    private List<Topic> lastNoted = List.of();
    private long lastNotedNanos;
    private boolean leaving;

    public Cuts(Loop control, NodeMemory memory) {
        loop = control;
        MemoryBudget commands = memory.budget(NodeMemory.Share.COMMANDS);
        long halfBytes = commands.limitBytes() / 100 * PERCENT_OF_COMMANDS / 2;
        kept = commands.branch("cut transactions", halfBytes);
        trails = new Trails(loop::nanoTime, kept, commands.branch("prints of transactions", halfBytes));
    }

    /** Call it on the control loop, once the node is in a cluster. {@code timeReached} gives a cluster time that is not ahead. */
    public void start(Cluster cluster, Roster roster, NoteStore store, LongSupplier timeReached, long run) {
        Keepers keepers = new Keepers(cluster, roster);
        Notebook notebook = new Notebook(cluster, store, kept);
        Repeats repeats = new Repeats(cluster, keepers, notebook, trails, run);
        started = new Started(cluster, keepers, repeats, new FormerSource(cluster, keepers, timeReached), run);
        cluster.handle(
                CheckForCuts.class,
                Role.NODE,
                call -> call.run == run
                        ? await(trails.new Check(call.topic))
                        : CompletableFuture.completedFuture(Suspicion.UNLIMITED));
        loop.repeat(TICK, () -> {
            notebook.tidy();
            renewNote(cluster);
        });
    }

    public long nanoTime() {
        return loop.nanoTime();
    }

    public Trails.Trail newTrail(String sender) {
        return trails.new Trail(sender);
    }

    public Holding newHolding() {
        return trails.newHolding();
    }

    public CompletableFuture<Void> delay(Duration time) {
        return CompletableFuture.allOf().thenComposeAsync(_ -> Futures.delay(loop, time), loop);
    }

    /** A finding holds only while this is the same as before its inquiry. */
    public long era() {
        Started it = started;
        return it == null ? 0 : it.formerSource.era();
    }

    /** Null unless the cluster served nothing in that era. */
    public @Nullable String whyShutIn(long era) {
        Started it = started;
        return it == null || era != FormerSource.SHUT ? null : it.formerSource.whyNotServing();
    }

    /** Begins a part of a transaction. Its reply must wait for the result, which is null if the keepers know enough already. */
    public @Nullable CompletableFuture<?> begin(Trails.Trail trail, Kind... kinds) {
        Started now = started;
        if (trail.begin(kinds) && now != null && !now.formerSource.isFenced()) {
            return null;
        }
        return CompletableFuture.allOf()
                .thenComposeAsync(_ -> patiently(CompletableFuture::completedFuture), loop)
                .thenCompose(it -> it.formerSource.whenUnfenced())
                .thenCompose(_ -> notes.join());
    }

    /** What a connection that is open by now may be going on with. It fails if the keepers cannot be reached. */
    public CompletableFuture<Finding> inquire(Topic topic) {
        return CompletableFuture.allOf()
                .thenComposeAsync(
                        _ -> inquiries
                                .computeIfAbsent(topic, _ -> new Rounds<>(() -> patiently(it -> ask(it, topic))))
                                .join(),
                        loop);
    }

    /** Whether such a transaction may have ended on any node within a minute. */
    public boolean mayHaveEnded(List<Witness> witnesses, Topic topic) {
        return trails.hasEnded(topic)
                || witnesses.stream().anyMatch(witness -> witness.kinds().contains(topic.kind()));
    }

    /** Whether one of those may have had a write with this hash. It never fails. */
    public CompletableFuture<Boolean> mayRepeatWrite(List<Witness> witnesses, String sender, long hash) {
        return mayRepeat(witnesses, new Topic(sender, Kind.ENDED_MULTI), Prints.ofWrite(sender, hash));
    }

    /** Whether one of those may have had these writes, and more WATCH commands. It never fails. */
    public CompletableFuture<Boolean> mayRepeatMulti(
            List<Witness> witnesses, String sender, Writes writes, int watchCount) {
        Kind kind = watchCount == 0 ? Kind.ENDED_WATCH : Kind.ENDED_WATCHES;
        return mayRepeat(witnesses, new Topic(sender, kind), writes.printUnder(watchCount));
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

    private CompletableFuture<Boolean> mayRepeat(List<Witness> witnesses, Topic topic, long print) {
        boolean isHere = trails.hasEnded(topic) && trails.mayHave(print);
        List<Witness> asked = witnesses.stream()
                .filter(witness -> witness.kinds().contains(topic.kind()))
                .toList();
        return isHere || asked.isEmpty()
                ? CompletableFuture.completedFuture(isHere)
                : CompletableFuture.allOf()
                        .thenComposeAsync(_ -> patiently(it -> it.repeats.mayHave(asked, print)), loop)
                        .exceptionally(_ -> true);
    }

    private void renewNote(Cluster cluster) {
        List<Topic> topics = readable(cluster, trails.topics(leaving));
        if (!topics.equals(lastNoted) || (!topics.isEmpty() && loop.nanoTime() - lastNotedNanos > RENEWAL_NANOS)) {
            notes.join();
        }
    }

    private CompletableFuture<Call.Ok> sendNote() {
        return patiently(it -> {
            List<Topic> topics = trails.topics(leaving);
            byte[] prints = leaving && it.cluster.has(Feature.TRANSACTION_PRINTS) ? trails.summaryOfPrints() : null;
            Note note = new Note(it.cluster.nodeId(), it.run, ++sequence, readable(it.cluster, topics), prints);
            long sentNanos = loop.nanoTime();
            return it.keepers
                    .callMajority(new Notebook.KeepNote(note, leaving), _ -> false)
                    .thenApply(answers -> {
                        trails.onNoted(topics, sentNanos);
                        lastNoted = note.topics();
                        lastNotedNanos = sentNanos;
                        return answers.getFirst();
                    });
        });
    }

    private static List<Topic> readable(Cluster cluster, List<Topic> topics) {
        return cluster.has(Feature.TRANSACTION_PRINTS)
                ? topics
                : topics.stream().filter(topic -> !topic.kind().isEnded()).toList();
    }

    private <T> CompletableFuture<T> patiently(Function<Started, CompletableFuture<T>> action) {
        return Futures.retry(loop, PATIENCE, RETRY_PAUSE, _ -> true, () -> {
            Started it = started;
            return it == null ? Futures.failed(ErrorCode.UNAVAILABLE, "this node is starting") : action.apply(it);
        });
    }

    private static CompletableFuture<Finding> ask(Started it, Topic topic) {
        return it.formerSource
                .isOpenSoon()
                .thenCompose(
                        isOpen -> isOpen ? askKeepers(it, topic) : CompletableFuture.completedFuture(Finding.BLIND));
    }

    private static CompletableFuture<Finding> askKeepers(Started it, Topic topic) {
        return it.keepers.fetchNotes().thenCompose(all -> {
            List<Note> notes = it.formerSource.relevant(all);
            if (notes == null) {
                return CompletableFuture.completedFuture(Finding.BLIND);
            }
            return Futures.all(notes.stream()
                            .filter(note -> note.topics().contains(topic))
                            .map(note -> check(it.cluster, note, topic))
                            .toList())
                    .thenApply(parts ->
                            new Finding(Suspicion.ofAll(parts), witnessesIn(notes, topic.sender(), it.run), false));
        });
    }

    private static CompletableFuture<Suspicion> check(Cluster cluster, Note note, Topic topic) {
        return note.node() == Note.FORMER_SOURCE
                ? CompletableFuture.completedFuture(Suspicion.UNLIMITED)
                : cluster.call(note.node(), new CheckForCuts(note.run(), topic), CHECK_TIMEOUT)
                        .exceptionally(_ -> Suspicion.UNLIMITED);
    }

    private static List<Witness> witnessesIn(List<Note> notes, String sender, long ownRun) {
        List<Witness> witnesses = new ArrayList<>();
        for (Note note : notes) {
            Set<Kind> kinds = EnumSet.noneOf(Kind.class);
            note.topics().stream()
                    .filter(topic -> topic.kind().isEnded() && topic.sender().equals(sender))
                    .forEach(topic -> kinds.add(topic.kind()));
            if (!kinds.isEmpty() && note.run() != ownRun) {
                witnesses.add(new Witness(note.node(), note.run(), kinds, note.prints() != null));
            }
        }
        return witnesses;
    }

    private CompletableFuture<Suspicion> await(Trails.Check check) {
        Suspicion result = check.result();
        return result == null
                ? Futures.delay(loop, CHECK_PAUSE).thenCompose(_ -> await(check))
                : CompletableFuture.completedFuture(result);
    }
}
