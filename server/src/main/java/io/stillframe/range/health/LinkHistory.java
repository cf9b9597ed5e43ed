package io.stillframe.range.health;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.LongPredicate;

/** The last twelve seconds of the traffic with one peer, in windows of half a second. The newest comes first. */
final class LinkHistory {
    private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();
    private static final int WINDOWS = 24;
    /** A heartbeat's period, and more than a busy node adds to it. */
    private static final long USUAL_GAP_MILLIS = 150;

    private static final long PAUSE_MILLIS_MIN = 100;
    /** Where all links have gaps of about a pause's length, chance would otherwise single one node out. */
    private static final long NEAR_PAUSE_MILLIS_MIN = 70;

    /** These count twice, so that a second one stands out even among peers with a few short ones. */
    private static final long LONG_PAUSE_MILLIS_MIN = 300;

    /** Gaps on two links that have this much in common are one pause. */
    private static final long SHARED_GAP_NANOS =
            Duration.ofMillis(USUAL_GAP_MILLIS + 50).toNanos();

    /** One pause, and the backlog after it. */
    private static final int WINDOWS_OF_A_PAUSE = 3;

    private static final int WINDOWS_OF_A_BURST = 2;
    private static final int WINDOWS_FOR_DISTANCE = 3;
    /** A busy link shows its losses in this many. A quiet one needs all. */
    private static final int WINDOWS_FOR_LOSS = 6;

    private static final int RESENT_MIN = 3;

    /** 0 where no answer came. */
    private final long[] leastRoundTripMicros = new long[WINDOWS];

    private final long[] pauseMillis = new long[WINDOWS];
    private final long[] nearPauseMillis = new long[WINDOWS];
    private final long[] sent = new long[WINDOWS];
    private final long[] resent = new long[WINDOWS];
    private long windowStartNanos;
    private long answeredNanos;

    /** The last gap between answers that was long enough to share. */
    private long gapStartNanos;

    private long gapEndNanos;

    LinkHistory(long nowNanos) {
        windowStartNanos = nowNanos;
        answeredNanos = nowNanos;
        gapStartNanos = nowNanos;
        gapEndNanos = nowNanos;
    }

    /**
     * A gap between answers shows a pause of either node, as well as of the network between them. It is held against this node
     * only if its other links had it too, which {@code isShared} tells from its start.
     */
    void onAnswer(long roundTripNanos, long nowNanos, LongPredicate isShared) {
        advance(nowNanos);
        long micros = Math.max(1, roundTripNanos / 1_000);
        leastRoundTripMicros[0] = leastRoundTripMicros[0] == 0 ? micros : Math.min(leastRoundTripMicros[0], micros);
        long lateMillis = (nowNanos - answeredNanos) / 1_000_000 - USUAL_GAP_MILLIS;
        long weight = lateMillis >= LONG_PAUSE_MILLIS_MIN ? 2 * lateMillis : lateMillis;
        pauseMillis[0] += lateMillis >= PAUSE_MILLIS_MIN && isShared.test(answeredNanos) ? weight : 0;
        nearPauseMillis[0] += lateMillis >= NEAR_PAUSE_MILLIS_MIN ? weight : 0;
        if (nowNanos - answeredNanos >= SHARED_GAP_NANOS) {
            gapStartNanos = answeredNanos;
            gapEndNanos = nowNanos;
        }
        answeredNanos = nowNanos;
    }

    /** Whether this link has had a gap since that time, or is in one. */
    boolean hadGapSince(long sinceNanos, long nowNanos) {
        return Math.min(nowNanos - answeredNanos, nowNanos - sinceNanos) >= SHARED_GAP_NANOS
                || Math.min(gapEndNanos - gapStartNanos, gapEndNanos - sinceNanos) >= SHARED_GAP_NANOS;
    }

    void onPackets(long sentPackets, long resentPackets, long nowNanos) {
        advance(nowNanos);
        sent[0] += sentPackets;
        resent[0] += resentPackets;
    }

    long answeredNanos() {
        return answeredNanos;
    }

    /** Call it before the figures are read. */
    void advance(long nowNanos) {
        long passed = (nowNanos - windowStartNanos) / WINDOW_NANOS;
        if (passed > 0) {
            windowStartNanos += passed * WINDOW_NANOS;
            int by = (int) Math.min(passed, WINDOWS);
            for (long[] series : new long[][] {leastRoundTripMicros, pauseMillis, nearPauseMillis, sent, resent}) {
                System.arraycopy(series, 0, series, by, WINDOWS - by);
                Arrays.fill(series, 0, by, 0);
            }
        }
    }

    SymptomFigure distance() {
        long latest = Arrays.stream(leastRoundTripMicros)
                .filter(micros -> micros > 0)
                .findFirst()
                .orElse(0);
        long[] lately = Arrays.stream(leastRoundTripMicros, 0, WINDOWS_FOR_DISTANCE + 1)
                .filter(micros -> micros > 0)
                .toArray();
        boolean lasted = leastRoundTripMicros[WINDOWS_FOR_DISTANCE] > 0 && lately.length >= WINDOWS_FOR_DISTANCE;
        return new SymptomFigure(lasted ? Arrays.stream(lately).min().orElse(0) : 0, latest);
    }

    SymptomFigure pauses() {
        long all = sum(pauseMillis, 0, WINDOWS);
        return new SymptomFigure(
                all - heaviestRun(pauseMillis, WINDOWS, WINDOWS_OF_A_PAUSE), sum(nearPauseMillis, 0, WINDOWS));
    }

    SymptomFigure losses() {
        SymptomFigure lately = lossesIn(WINDOWS_FOR_LOSS);
        SymptomFigure all = lossesIn(WINDOWS);
        return new SymptomFigure(Math.max(lately.lasting(), all.lasting()), Math.max(lately.worst(), all.worst()));
    }

    private SymptomFigure lossesIn(int windows) {
        long packets = Math.max(1, sum(sent, 0, windows));
        long all = Math.min(packets, sum(resent, 0, windows));
        long lasting = all - heaviestRun(resent, windows, WINDOWS_OF_A_BURST);
        return new SymptomFigure(lasting < RESENT_MIN ? 0 : 1_000_000 * lasting / packets, 1_000_000 * all / packets);
    }

    private static long heaviestRun(long[] series, int windows, int length) {
        long heaviest = 0;
        for (int first = 0; first + length <= windows; first++) {
            heaviest = Math.max(heaviest, sum(series, first, first + length));
        }
        return heaviest;
    }

    private static long sum(long[] series, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) {
            sum += series[i];
        }
        return sum;
    }
}
