package io.stillframe.gateway.cuts;

import io.stillframe.flow.MemoryBudget;
import io.stillframe.gateway.cuts.Topic.Kind;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this node's connections would leave behind if they broke now, and what broken ones have left. Any thread may use it. */
public final class Trails {
    /**
     * A transaction that is silent for so long may have a connection that is broken at the client's end only. And for so long
     * after its last reply, a break has probably lost that reply.
     */
    static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

    /** Input that is read this soon after a question may have been sent before a break. Linux retransmits after 200 ms. */
    private static final long STRAGGLER_NANOS = Duration.ofMillis(400).toNanos();

    /** Keepers forget a note after a minute, so a node that they no longer hear must begin no transaction on its word. */
    private static final long NOTE_VALID_NANOS = Duration.ofSeconds(15).toNanos();

    /** Cuts within this time of each other are kept as one, which bounds their number. */
    private static final long CUT_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

    /** The limit on connections pays for watches up to this size. */
    private static final int FREE_BYTES = 4 << 10;

    private static final int RECENT_PRINTS_MAX = 16;

    private record Cut(Topic topic, long period) {}

    private final LongSupplier clock;
    private final MemoryBudget suspicions;
    private final Prints prints;
    private final Set<Trail> trails = new LinkedHashSet<>();
    private final Map<Cut, Holding> cuts = new LinkedHashMap<>();
    private final Map<Topic, Long> endedNanos = new LinkedHashMap<>();
    private final Set<Topic> noted = new LinkedHashSet<>();
    private long notedNanos;

    Trails(LongSupplier clock, MemoryBudget ofSuspicions, MemoryBudget ofPrints) {
        this.clock = clock;
        suspicions = ofSuspicions;
        prints = new Prints(ofPrints);
    }

    /** One connection's transaction, and those that have just ended there. */
    public final class Trail {
        private final String sender;
        private final Writes writes;
        private final Set<Kind> open = EnumSet.noneOf(Kind.class);
        private final Map<Kind, int[]> ended = new EnumMap<>(Kind.class);
        private final Holding watches = newHolding();

        /** Prints that stay out of the filters while it lingers, since a QUIT may yet take them back. */
        private final long[] recent = new long[RECENT_PRINTS_MAX];

        private int recentCount;
        private long serial;
        private volatile long heardNanos;
        private volatile boolean unanswered;
        private volatile long answeredNanos;

        Trail(String sender) {
            this.sender = sender;
            writes = new Writes(sender);
        }

        public Writes writes() {
            return writes;
        }

        /** Returns whether the keepers already have a note of each. */
        boolean begin(Kind... kinds) {
            synchronized (Trails.this) {
                if (!unanswered && !kinds[0].isEnded()) {
                    // Its client has probably had the replies, so from here on only the prints speak for them.
                    ended.clear();
                }
                trails.add(this);
                onInput();
                boolean isNoted = heardNanos - notedNanos < NOTE_VALID_NANOS;
                for (Kind kind : kinds) {
                    open.add(kind);
                    isNoted &= noted.contains(new Topic(sender, kind));
                }
                return isNoted;
            }
        }

        /** Counts the transactions that have ended. */
        public long serial() {
            return serial;
        }

        /** Without timestamps, the WATCH has failed. */
        public void onWatched(long ofSerial, List<Key> keys, long @Nullable [] timestamps, int historyTag) {
            synchronized (Trails.this) {
                if (ofSerial == serial) {
                    watches.set(Suspicion.ofAll(List.of(watches.get(), suspicionOf(keys, timestamps, historyTag))));
                }
            }
        }

        public void onInput() {
            heardNanos = clock.getAsLong();
        }

        /** Takes the hash of a write inside MULTI. */
        public void onWrite(long hash) {
            if (writes.isFull()) {
                synchronized (Trails.this) {
                    printWrites(Writes.HELD_MAX / 2, clock.getAsLong());
                }
                writes.dropOldest(Writes.HELD_MAX / 2);
            }
            writes.add(hash);
        }

        /** Its EXEC, DISCARD or UNWATCH has come. One that {@code isRefused} is no reason to refuse its retry. */
        public void end(int watchCount, boolean isRefused) {
            synchronized (Trails.this) {
                long nowNanos = clock.getAsLong();
                int held = isRefused ? 0 : writes.held();
                int fewerMax = writes.isEmpty() ? 0 : watchCount;
                for (Kind kind : open) {
                    switch (kind) {
                        case MULTI -> list(kind, held, place -> (int) writes.get(place));
                        case WATCH -> list(kind, isRefused ? 0 : fewerMax, writes::hashUnder);
                        case ENDED_MULTI -> printWrites(writes.held(), nowNanos);
                        case ENDED_WATCH -> {
                            for (int fewer = 0; fewer < fewerMax; fewer++) {
                                print(writes.printUnder(fewer), nowNanos);
                            }
                        }
                        case ENDED_WATCHES -> {}
                    }
                    if (kind.isEnded()) {
                        endedNanos.put(new Topic(sender, kind), nowNanos);
                    }
                    unanswered = true;
                }
                open.clear();
                watches.set(Suspicion.NONE);
                serial++;
            }
        }

        /** Its MULTI was refused, and its client has had the time to notice. */
        public void dropMulti() {
            synchronized (Trails.this) {
                open.remove(Kind.MULTI);
            }
        }

        /** Readies it for the next transaction, once the last has been judged. */
        public void forgetWrites() {
            writes.clear();
        }

        /** The socket has taken every reply. */
        public void onAnswered() {
            if (unanswered) {
                answeredNanos = clock.getAsLong();
                unanswered = false;
            }
        }

        /** A client that quits after its last reply has left does not come back for it. */
        public void onQuit() {
            synchronized (Trails.this) {
                recentCount = unanswered ? recentCount : 0;
            }
        }

        /** With {@code agreed}, it ends by QUIT or by a graceful stop, so that a lost reply is unlikely. */
        public void close(boolean agreed) {
            synchronized (Trails.this) {
                long nowNanos = clock.getAsLong();
                for (Kind kind : kindsAt(nowNanos)) {
                    Suspicion left =
                            Suspicion.ofAll(List.of(ifOpen(kind), agreed ? Suspicion.NONE : ifEnded(kind, nowNanos)));
                    if (!left.equals(Suspicion.NONE)) {
                        Holding cut = cuts.computeIfAbsent(
                                new Cut(new Topic(sender, kind), Math.floorDiv(nowNanos, CUT_PERIOD_NANOS)),
                                _ -> new Holding(suspicions, 0));
                        cut.set(Suspicion.ofAll(List.of(cut.get(), left)));
                    }
                }
                trails.remove(this);
                open.clear();
                watches.set(Suspicion.NONE);
                settle(nowNanos);
                serial++;
            }
        }

        private void list(Kind kind, int count, IntUnaryOperator hashAt) {
            int[] earlier = ended.getOrDefault(kind, new int[0]);
            int added = Math.min(count, Writes.HELD_MAX);
            int kept = Math.min(earlier.length, Writes.HELD_MAX - added);
            int[] hashes = Arrays.copyOfRange(earlier, earlier.length - kept, earlier.length + added);
            for (int place = 0; place < added; place++) {
                hashes[kept + place] = hashAt.applyAsInt(place);
            }
            ended.put(kind, hashes);
        }

        private void printWrites(int count, long nowNanos) {
            for (int place = 0; place < count; place++) {
                print(Prints.ofWrite(sender, writes.get(place)), nowNanos);
            }
        }

        private void print(long print, long nowNanos) {
            if (recentCount == recent.length) {
                filePrints(nowNanos);
            }
            recent[recentCount++] = print;
        }

        private void filePrints(long nowNanos) {
            while (recentCount > 0) {
                prints.add(recent[--recentCount], nowNanos);
            }
        }

        private void settle(long nowNanos) {
            filePrints(nowNanos);
            ended.clear();
        }

        private boolean has(long print) {
            return Arrays.stream(recent, 0, recentCount).anyMatch(own -> own == print);
        }

        private List<Kind> kindsAt(long nowNanos) {
            return Stream.concat(open.stream(), lingers(nowNanos) ? ended.keySet().stream() : Stream.of())
                    .distinct()
                    .toList();
        }

        private boolean lingers(long nowNanos) {
            return unanswered || nowNanos - answeredNanos < SILENCE_NANOS;
        }

        private Suspicion ifOpen(Kind kind) {
            if (!open.contains(kind) || kind.isEnded()) {
                return Suspicion.NONE;
            }
            return kind == Kind.WATCH ? watches.get() : Suspicion.UNLIMITED;
        }

        private Suspicion ifEnded(Kind kind, long nowNanos) {
            int[] hashes = ended.get(kind);
            return hashes == null || !lingers(nowNanos)
                    ? Suspicion.NONE
                    : new Suspicion(
                            false, List.of(), IntStream.of(hashes).boxed().toList());
        }

        private boolean isOpenOn(Topic topic, long nowNanos) {
            return sender.equals(topic.sender())
                    && open.contains(topic.kind())
                    && nowNanos - heardNanos < Cuts.MEMORY.toNanos();
        }
    }

    /** Waits for the transactions that are open at its start to show that their clients are still there. */
    final class Check {
        private record Suspect(Trail trail, long serial) {}

        private final Topic topic;
        private final long startNanos = clock.getAsLong();
        private final List<Suspect> suspects = new ArrayList<>();

        Check(Topic topic) {
            this.topic = topic;
            synchronized (Trails.this) {
                trails.stream()
                        .filter(trail -> trail.isOpenOn(topic, startNanos))
                        .forEach(trail -> suspects.add(new Suspect(trail, trail.serial)));
            }
        }

        /** Null while it is too early to tell. */
        @Nullable
        Suspicion result() {
            synchronized (Trails.this) {
                long nowNanos = clock.getAsLong();
                suspects.removeIf(suspect -> suspect.trail.serial != suspect.serial
                        || suspect.trail.heardNanos - startNanos > STRAGGLER_NANOS);
                if (suspects.stream().anyMatch(suspect -> nowNanos - suspect.trail.heardNanos < SILENCE_NANOS)) {
                    return null;
                }
                List<Suspicion> parts = new ArrayList<>();
                cuts.forEach((cut, left) -> parts.add(cut.topic.equals(topic) ? left.get() : Suspicion.NONE));
                suspects.forEach(suspect -> parts.add(suspect.trail.ifOpen(topic.kind())));
                // A plain write often equals one that a live connection has just made inside a MULTI.
                if (topic.kind() == Kind.WATCH) {
                    trails.stream()
                            .filter(trail -> trail.sender.equals(topic.sender()))
                            .forEach(trail -> parts.add(trail.ifEnded(Kind.WATCH, nowNanos)));
                }
                return Suspicion.ofAll(parts);
            }
        }
    }

    /** For what one connection keeps. */
    Holding newHolding() {
        return new Holding(suspicions, FREE_BYTES);
    }

    /** Whether such a transaction has ended here within a minute. */
    synchronized boolean hasEnded(Topic topic) {
        return endedNanos.containsKey(topic);
    }

    synchronized boolean mayHave(long print) {
        return prints.mayHave(print) || trails.stream().anyMatch(trail -> trail.has(print));
    }

    /** What a stopping node leaves to the keepers, or null if no transaction has ended within a minute. */
    synchronized byte @Nullable [] summaryOfPrints() {
        long nowNanos = clock.getAsLong();
        trails.forEach(trail -> trail.filePrints(nowNanos));
        return endedNanos.isEmpty() ? null : prints.summary();
    }

    /**
     * The topics for the next note. Any others count as not noted from now on.
     *
     * @param isLast whether nobody will be able to ask for details. Replies that may have been lost are then left to the prints
     */
    synchronized List<Topic> topics(boolean isLast) {
        long nowNanos = clock.getAsLong();
        expire(nowNanos);
        Set<Topic> topics = new LinkedHashSet<>(endedNanos.keySet());
        cuts.forEach((cut, left) -> {
            if (!isLast || left.get().unlimited() || !left.get().watches().isEmpty()) {
                topics.add(cut.topic);
            }
        });
        for (Trail trail : trails) {
            trail.kindsAt(nowNanos).forEach(kind -> topics.add(new Topic(trail.sender, kind)));
        }
        noted.retainAll(topics);
        return topics.stream()
                .sorted(Comparator.comparing(Topic::sender).thenComparing(Topic::kind))
                .toList();
    }

    synchronized void onNoted(List<Topic> topics, long sentNanos) {
        noted.addAll(topics);
        notedNanos = sentNanos;
    }

    private void expire(long nowNanos) {
        for (Cut cut : List.copyOf(cuts.keySet())) {
            if (nowNanos - (cut.period + 1) * CUT_PERIOD_NANOS > Cuts.MEMORY.toNanos()) {
                cuts.computeIfPresent(cut, (_, left) -> {
                    left.set(Suspicion.NONE);
                    return null;
                });
            }
        }
        for (Iterator<Trail> all = trails.iterator(); all.hasNext(); ) {
            Trail trail = all.next();
            if (!trail.lingers(nowNanos)) {
                trail.settle(nowNanos);
                if (trail.open.isEmpty()) {
                    all.remove();
                }
            }
        }
        endedNanos.values().removeIf(nanos -> nowNanos - nanos > Cuts.MEMORY.toNanos() + SILENCE_NANOS);
        prints.expire(nowNanos);
    }

    private static Suspicion suspicionOf(List<Key> keys, long @Nullable [] timestamps, int historyTag) {
        if (timestamps == null || keys.size() > Suspicion.WATCHES_MAX) {
            return Suspicion.UNLIMITED;
        }
        List<Suspicion.Watch> watches = IntStream.range(0, keys.size())
                .mapToObj(i -> new Suspicion.Watch(keys.get(i), timestamps[i], historyTag))
                .toList();
        return new Suspicion(false, watches, List.of());
    }
}
