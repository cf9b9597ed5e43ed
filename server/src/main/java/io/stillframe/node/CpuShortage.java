package io.stillframe.node;

import io.stillframe.meta.agent.Agent;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.range.host.RangeHost;
import io.stillframe.range.olddisk.Absences;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node give its leases away while its machine withholds the processor. Its heartbeats still get through, so
 * nothing else would take them, and its ranges would set the whole cluster's latency.
 *
 * <p>It does so only if two thirds of the nodes that share its ranges are far better off. So a cluster that is short all
 * over keeps all its leaders. See {@code journal/starved-nodes.md}.
 */
final class CpuShortage implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CpuShortage.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Their median counts, so one long pause does not. */
    private static final int WINDOWS = 5;

    private static final int SHORT_PERCENT = 25;
    private static final int RECOVERED_PERCENT = 10;
    private static final int TIMES_WORSE = 4;

    /** With fewer, every write waits for this node, whoever leads. */
    private static final int BETTER_OFF_MIN = 2;

    /** A node may be well only because it has no leases. So each relapse doubles the time for which it must be. */
    private static final long PROBATION_NANOS_MIN = Duration.ofSeconds(10).toNanos();

    private static final long PROBATION_NANOS_MAX = Duration.ofMinutes(5).toNanos();

    record AskShortage() implements Call<Shortage> {}

    record Shortage(long delayNanos, boolean refusesLeases) {}

    private final Agent agent;
    private final Handicaps handicaps;
    private final Loop loop;
    private final RangeHost ranges;
    private final Pulse pulse;
    private final Pulse.Window[] windows = new Pulse.Window[WINDOWS];
    private int nextWindow;

    /** Kept at hand, since the range loop of a node that is short has a long queue. */
    private Absences peers = new Absences(List.of(), List.of(), List.of(), List.of());

    private boolean asking;
    private boolean isShort;
    private boolean singledOut;
    private boolean shedding;
    private long probationNanos = PROBATION_NANOS_MIN;
    private long lastShortNanos;

    /** It lives on the control loop. */
    CpuShortage(Agent agent, Handicaps handicaps, Loop idleLoop, RangeHost ranges) {
        this.agent = agent;
        this.handicaps = handicaps;
        this.loop = agent.loop();
        this.ranges = ranges;
        Arrays.fill(windows, new Pulse.Window(0, 0));
        lastShortNanos = loop.nanoTime() - 2 * PROBATION_NANOS_MAX;
        agent.handle(
                AskShortage.class,
                Role.NODE,
                _ -> CompletableFuture.completedFuture(new Shortage(recentDelayNanos(), agent.refusesLeases())));
        agent.reportWarnings(() -> shedding
                ? List.of(
                        "is short of CPU, and gives its leases away until that is over. See what else runs on its machine, and any limit on its CPU")
                : List.of());
        pulse = new Pulse(idleLoop, window -> loop.execute(() -> review(window)));
    }

    @Override
    public void close() {
        pulse.close();
    }

    /** Where a shortage strikes all nodes at once, another may have had two such windows and this one only one. */
    private long recentDelayNanos() {
        Pulse.Window last = windows[Math.floorMod(nextWindow - 1, WINDOWS)];
        return Math.max(last.meanDelayNanos(), ranked(WINDOWS - 2, Pulse.Window::meanDelayNanos));
    }

    private long ranked(int rank, ToLongFunction<Pulse.Window> figure) {
        return Arrays.stream(windows).mapToLong(figure).sorted().toArray()[rank];
    }

    private void review(Pulse.Window window) {
        windows[nextWindow] = window;
        nextWindow = (nextWindow + 1) % WINDOWS;
        Futures.on(loop, ranges.absences()).thenAccept(latest -> peers = latest);
        int limitPercent = shedding ? RECOVERED_PERCENT : SHORT_PERCENT;
        // Each step takes long on a node that is short, so it asks one window before it could decide.
        boolean mayBeShort = ranked(WINDOWS / 2 + 1, Pulse.Window::latePercent) >= limitPercent;
        isShort = ranked(WINDOWS / 2, Pulse.Window::latePercent) >= limitPercent;
        singledOut &= mayBeShort;
        if (mayBeShort && !asking) {
            asking = true;
            isSingledOut(ranked(isShort ? WINDOWS / 2 : WINDOWS / 2 + 1, Pulse.Window::meanDelayNanos), peers)
                    .thenAccept(found -> {
                        asking = false;
                        singledOut = found;
                        shedIfDue();
                    });
        }
        shedIfDue();
        if (shedding && loop.nanoTime() - lastShortNanos > probationNanos) {
            LOG.info("This node is no longer shorter of CPU than its peers, and takes leases again");
            setShedding(false);
        }
    }

    private CompletableFuture<Boolean> isSingledOut(long delayNanos, Absences known) {
        List<Integer> all = Stream.concat(known.heard().stream(), known.silent().stream())
                .distinct()
                .toList();
        return Futures.all(all.stream()
                        .filter(known.heard()::contains)
                        .map(peer -> agent.call(peer, new AskShortage(), TIMEOUT)
                                .thenApply(its -> !its.refusesLeases() && TIMES_WORSE * its.delayNanos() <= delayNanos)
                                .exceptionally(_ -> false))
                        .toList())
                .thenApply(answers -> answers.stream().filter(is -> is).count())
                .thenApply(betterOff -> betterOff >= BETTER_OFF_MIN && 3 * betterOff >= 2L * all.size());
    }

    private void shedIfDue() {
        if (!isShort || !singledOut) {
            return;
        }
        if (!shedding) {
            boolean relapse = loop.nanoTime() - lastShortNanos < 2 * PROBATION_NANOS_MAX;
            probationNanos = relapse ? Math.min(2 * probationNanos, PROBATION_NANOS_MAX) : PROBATION_NANOS_MIN;
            LOG.warn("This node is short of CPU, and gives its leases away");
            setShedding(true);
        }
        lastShortNanos = loop.nanoTime();
    }

    private void setShedding(boolean sheds) {
        shedding = sheds;
        handicaps.set(Handicaps.Kind.SHORT_OF_CPU, sheds);
    }
}
