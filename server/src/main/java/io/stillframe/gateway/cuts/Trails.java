package io.stillframe.gateway.cuts;

import io.stillframe.gateway.cuts.Topic.Kind;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this node's connections would leave behind if they broke now, and what broken ones have left. Any thread may use it. */
public final class Trails {
    /**
     * A transaction that is silent for so long may have a connection that is broken at the client's end only. And for so long
     * after its last reply, that reply may still be lost.
     */
    static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

    /** Input that is read this soon after a question may have been sent before a break. Linux retransmits after 200 ms. */
    private static final long STRAGGLER_NANOS = Duration.ofMillis(400).toNanos();

    /** Keepers forget a note after a minute, so a node that they no longer hear must begin no transaction on its word. */
    private static final long NOTE_VALID_NANOS = Duration.ofSeconds(15).toNanos();

    /** Cuts within this time of each other are kept as one, which bounds their number. */
    private static final long CUT_PERIOD_NANOS = Duration.ofSeconds(2).toNanos();

    private static final int KEY_BYTES_MAX = 1 << 10;
    private static final int WRITES_MAX = 1024;

    private record Cut(Topic topic, long period) {}

    private final LongSupplier clock;
    private final Set<Trail> trails = new LinkedHashSet<>();
    private final Map<Cut, Suspicion> cuts = new LinkedHashMap<>();
    private final Set<Topic> noted = new LinkedHashSet<>();
    private long notedNanos;

    Trails(LongSupplier clock) {
        this.clock = clock;
    }

    /** One connection's transaction, and those before it whose replies may not have arrived. */
    public final class Trail {
        private final String sender;
        private final Set<Kind> open = new LinkedHashSet<>(0);
        private final Map<Kind, SequencedSet<Integer>> ended = new LinkedHashMap<>(0);
        private Suspicion watches = Suspicion.NONE;
        private long serial;
        private volatile long heardNanos;
        private volatile boolean unanswered;
        private volatile long answeredNanos;

        Trail(String sender) {
            this.sender = sender;
        }

        /** Returns whether the keepers already have a note of it. */
        public boolean begin(Kind kind) {
            synchronized (Trails.this) {
                if (!unanswered) {
                    // A client that begins another has had its replies.
                    ended.clear();
                }
                open.add(kind);
                trails.add(this);
                onInput();
                return noted.contains(new Topic(sender, kind)) && heardNanos - notedNanos < NOTE_VALID_NANOS;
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
                    watches = Suspicion.ofAll(List.of(watches, suspicionOf(keys, timestamps, historyTag)));
                }
            }
        }

        public void onInput() {
            heardNanos = clock.getAsLong();
        }

        /** Takes the hashes of its writes. The first shows a transaction that is sent again with fewer WATCH commands. */
        public void end(List<Integer> writes, int watchCount) {
            synchronized (Trails.this) {
                for (Kind kind : open) {
                    SequencedSet<Integer> known = ended.computeIfAbsent(kind, _ -> new LinkedHashSet<>());
                    if (kind == Kind.MULTI) {
                        writes.forEach(known::addLast);
                    } else if (!writes.isEmpty()) {
                        IntStream.range(0, Math.min(watchCount, WRITES_MAX))
                                .forEach(fewer -> known.addLast(Suspicion.hashUnder(fewer, writes.getFirst())));
                    }
                    while (known.size() > WRITES_MAX) {
                        known.removeFirst();
                    }
                    unanswered = true;
                }
                open.clear();
                watches = Suspicion.NONE;
                serial++;
            }
        }

        /** The socket has taken every reply. */
        public void onAnswered() {
            if (unanswered) {
                answeredNanos = clock.getAsLong();
                unanswered = false;
            }
        }

        /** With {@code agreed}, it ends by QUIT or by a graceful stop, and no reply is lost. */
        public void close(boolean agreed) {
            synchronized (Trails.this) {
                long nowNanos = clock.getAsLong();
                for (Kind kind : kindsAt(nowNanos)) {
                    Suspicion left =
                            Suspicion.ofAll(List.of(ifOpen(kind), agreed ? Suspicion.NONE : ifEnded(kind, nowNanos)));
                    if (!left.equals(Suspicion.NONE)) {
                        cuts.merge(
                                new Cut(new Topic(sender, kind), Math.floorDiv(nowNanos, CUT_PERIOD_NANOS)),
                                left,
                                (earlier, _) -> Suspicion.ofAll(List.of(earlier, left)));
                    }
                }
                trails.remove(this);
                open.clear();
                ended.clear();
                serial++;
            }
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
            if (!open.contains(kind)) {
                return Suspicion.NONE;
            }
            return kind == Kind.WATCH ? watches : Suspicion.UNLIMITED;
        }

        private Suspicion ifEnded(Kind kind, long nowNanos) {
            SequencedSet<Integer> writes = ended.get(kind);
            return writes == null || !lingers(nowNanos)
                    ? Suspicion.NONE
                    : new Suspicion(false, List.of(), List.copyOf(writes));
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
                cuts.forEach((cut, left) -> parts.add(cut.topic.equals(topic) ? left : Suspicion.NONE));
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

    /**
     * The topics for the next note. Any others count as not noted from now on.
     *
     * @param isLast whether nobody will be able to ask for details. Replies that may have been lost are then too slight a reason
     */
    synchronized List<Topic> topics(boolean isLast) {
        long nowNanos = clock.getAsLong();
        cuts.keySet().removeIf(cut -> nowNanos - (cut.period + 1) * CUT_PERIOD_NANOS > Cuts.MEMORY.toNanos());
        trails.removeIf(trail -> trail.open.isEmpty() && !trail.lingers(nowNanos));
        Set<Topic> topics = new LinkedHashSet<>();
        cuts.forEach((cut, left) -> {
            if (!isLast || left.unlimited() || !left.watches().isEmpty()) {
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

    private static Suspicion suspicionOf(List<Key> keys, long @Nullable [] timestamps, int historyTag) {
        if (timestamps == null
                || keys.size() > Suspicion.WATCHES_MAX
                || keys.stream().anyMatch(key -> key.length() > KEY_BYTES_MAX)) {
            return Suspicion.UNLIMITED;
        }
        List<Suspicion.Watch> watches = IntStream.range(0, keys.size())
                .mapToObj(i -> new Suspicion.Watch(keys.get(i), timestamps[i], historyTag))
                .toList();
        return new Suspicion(false, watches, List.of());
    }
}
