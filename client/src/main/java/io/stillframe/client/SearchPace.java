package io.stillframe.client;

import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Keeps a client's leader searches from swamping the cluster. A dead or slow node starts one for each of its ranges, in
 * every client at once. Those ranges get new leaders together or not at all, so their searches stand in one line and
 * take turns. Time gives a line a few turns a second however long it is, and only progress earns it more. See
 * journal/leader-searches.md.
 */
final class SearchPace {
    private static final int TURNS_PER_PROGRESS = 3;
    private static final long PAUSE_MILLIS_MAX = 50;

    /** For a search that only checks on a leader that is late. */
    private static final long CHECK_PAUSE_MILLIS = 100;

    /** When many nodes are slow, their lines share the turns that time gives. */
    private static final long PAUSE_MILLIS_PER_OTHER_LINE = 25;

    /** After about three seconds without progress this is an outage, not a failover, and is polled less often. */
    private static final int FAILOVER_TICKS = 60;

    private static final long OUTAGE_PAUSE_MILLIS = 200;

    /** An earned turn is saved rather than spent on a search that has only just asked, or awaits an answer. */
    private static final long ASK_GAP_NANOS = Duration.ofMillis(20).toNanos();

    private static final long ANSWER_WAIT_NANOS = Duration.ofMillis(500).toNanos();

    private static final long REVIEW_NANOS = Duration.ofSeconds(1).toNanos();

    private final Loop loop;
    private final Nodes nodes;
    private final Map<Integer, Line> linesByLeader = new HashMap<>();

    SearchPace(Loop loop, Nodes nodes) {
        this.nodes = nodes;
        this.loop = loop;
    }

    /** The line of the searches that began with this leader. */
    Line lineOf(int leader) {
        return linesByLeader.computeIfAbsent(leader, Line::new);
    }

    boolean seeksSuccessorOf(int leader) {
        return linesByLeader.containsKey(leader);
    }

    final class Line {
        private final int leader;
        private final SequencedSet<LeaderSearch> searches = new LinkedHashSet<>();
        private int turns = 1;
        private int ticks;
        private long reviewedNanos = loop.nanoTime();

        private Line(int leader) {
            this.leader = leader;
            scheduleTick();
        }

        void join(LeaderSearch search) {
            searches.addFirst(search);
            spendTurnsSoon();
        }

        void leave(LeaderSearch search) {
            searches.remove(search);
        }

        /** A search has let its operations go on, so the others probably can too. */
        void onProgress() {
            turns = Math.min(turns, searches.size()) + TURNS_PER_PROGRESS;
            ticks = 0;
            spendTurnsSoon();
        }

        private void spendTurnsSoon() {
            if (turns > 0) {
                loop.execute(this::spendTurns);
            }
        }

        private void spendTurns() {
            while (turns > 0 && !searches.isEmpty() && isWorthATurn(searches.getFirst())) {
                if (giveTurn(searches.getFirst())) {
                    turns--;
                }
            }
        }

        private static boolean isWorthATurn(LeaderSearch search) {
            return !search.hasAskedWithin(search.awaitsAnswer() ? ANSWER_WAIT_NANOS : ASK_GAP_NANOS);
        }

        private void tick() {
            boolean asked = false;
            while (!asked && !searches.isEmpty()) {
                asked = giveTurn(searches.getFirst());
            }
            spendTurns();
            if (loop.nanoTime() - reviewedNanos >= REVIEW_NANOS) {
                review();
            }
            if (searches.isEmpty()) {
                linesByLeader.remove(leader);
            } else {
                scheduleTick();
            }
        }

        /** Drops the searches that are over, and asks about all that block operations at once. */
        private void review() {
            reviewedNanos = loop.nanoTime();
            LeaderSurvey survey = new LeaderSurvey();
            for (LeaderSearch search : List.copyOf(searches)) {
                if (!search.endIfNeedless() && search.isBlocking()) {
                    survey.add(search);
                }
            }
            survey.ask(nodes, this::giveTurn);
        }

        /** Returns false if the search had no more use for it. */
        private boolean giveTurn(LeaderSearch search) {
            if (search.endIfNeedless()) {
                return false;
            }
            searches.addLast(search);
            search.ask();
            return true;
        }

        private void scheduleTick() {
            ticks++;
            long sharedMillis = (linesByLeader.size() - 1) * PAUSE_MILLIS_PER_OTHER_LINE;
            loop.schedule(
                    Duration.ofMillis(Math.clamp(sharedMillis, ownPauseMillis(), OUTAGE_PAUSE_MILLIS)), this::tick);
        }

        private long ownPauseMillis() {
            if (ticks >= FAILOVER_TICKS) {
                return OUTAGE_PAUSE_MILLIS;
            }
            boolean checks = !searches.isEmpty() && !searches.getFirst().isBlocking();
            return checks
                    ? CHECK_PAUSE_MILLIS
                    : Operation.backoff(ticks, PAUSE_MILLIS_MAX).toMillis();
        }
    }
}
