package io.stillframe.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stillframe.machine.SpareCores.ThreadState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SpareCoresTest {
    private static final int LOOP = 1;
    private static final int UPLOADER = 2;
    private static final int COMPILER = 3;

    private final FakeScheduler system = new FakeScheduler();
    private boolean crowded = true;
    private final SpareCores cores = new SpareCores(system, () -> crowded);
    private long nowNanos;

    @BeforeEach
    void start() {
        cores.addBackgroundThreads("backup-transfer-");
        system.threads.put(LOOP, new ThreadState("network-3-1", Duration.ZERO, false));
        system.threads.put(UPLOADER, new ThreadState("backup-transfer", Duration.ZERO, false));
        system.threads.put(COMPILER, new ThreadState("C2 CompilerThre", Duration.ZERO, false));
    }

    @Test
    void backgroundThreadsAndCompilersYieldWhileACoreIsSpare() throws IOException {
        passSecond(1, 0);
        assertThat(system.inIdleClass()).as("before anything was measured").isEmpty();
        passSecond(1, 0);
        assertThat(system.inIdleClass()).containsExactly(UPLOADER, COMPILER);
    }

    @Test
    void theyGoOnYieldingWhenTheyFillTheMachineThemselves() throws IOException {
        startYielding();
        passSecond(0, 1);
        assertThat(system.inIdleClass()).containsExactly(UPLOADER, COMPILER);
    }

    @Test
    void andThroughABurstThatLeavesHalfACore() throws IOException {
        startYielding();
        passSecond(0.5, 0);
        assertThat(system.inIdleClass()).containsExactly(UPLOADER, COMPILER);
    }

    @Test
    void theyCompeteAgainOnceStarvedAndUntilACoreIsIdle() throws IOException {
        startYielding();
        passSecond(0.3, 0.25);
        assertThat(system.inIdleClass()).isEmpty();
        passSecond(0, 1);
        assertThat(system.inIdleClass()).isEmpty();
        passSecond(1, 1);
        assertThat(system.inIdleClass()).containsExactly(UPLOADER, COMPILER);
    }

    @Test
    void theyReturnWhenTheCrowdHasGone() throws IOException {
        startYielding();
        crowded = false;
        passSecond(1, 0);
        assertThat(system.inIdleClass()).isEmpty();
        assertThat(cores.needsReview()).isFalse();
    }

    @Test
    void aServingThreadThatInheritedTheClassIsTakenOutOfIt() throws IOException {
        startYielding();
        system.threads.put(4, new ThreadState("read-1", Duration.ZERO, true));
        passSecond(1, 0);
        assertThat(system.inIdleClass()).containsExactly(UPLOADER, COMPILER);
    }

    @Test
    void upkeepIsLoweredWhileNoCoreIsSpareUnlessItStarves() throws IOException {
        system.threads.put(4, new ThreadState("ZWorkerYoung#0", Duration.ZERO, false));
        startYielding();
        assertThat(system.lowered).isEmpty();

        passSecond(0, 0);
        assertThat(system.lowered).containsExactly(4);

        system.waited = Duration.ofMillis(600);
        passSecond(0, 0);
        assertThat(system.lowered).isEmpty();

        system.waited = Duration.ofSeconds(1);
        passSecond(0, 0);
        assertThat(system.lowered).containsExactly(4);

        crowded = false;
        passSecond(0, 0);
        assertThat(system.lowered).isEmpty();
    }

    @Test
    void coresStayAmpleUntilFarLessIsIdle() throws IOException {
        system.allowsReturn = false;
        passSeconds(1.4, 0);
        assertThat(cores.areAmple()).isFalse();

        passSeconds(2, 0);
        assertThat(cores.areAmple()).isTrue();

        passSeconds(1.4, 0);
        passSecond(0, 0);
        assertThat(cores.areAmple()).as("after one burst").isTrue();

        passSeconds(0.8, 0);
        assertThat(cores.areAmple()).isFalse();
    }

    @Test
    void coresAreScarceOnlyWhenHardlyAnyIsIdle() throws IOException {
        passSeconds(0.8, 0);
        assertThat(cores.areScarce()).isTrue();

        passSeconds(1.2, 0);
        assertThat(cores.areScarce()).isFalse();
        assertThat(cores.areAmple()).isFalse();

        passSeconds(0.8, 0);
        assertThat(cores.areScarce()).isFalse();

        passSeconds(0.3, 0);
        assertThat(cores.areScarce()).isTrue();
    }

    @Test
    void idleCoresBeyondAQuotaAreNotAmple() throws IOException {
        passSeconds(60, 3);

        assertThat(cores.areAmple()).isFalse();
    }

    @Test
    void nothingChangesWithoutAWayBack() throws IOException {
        system.allowsReturn = false;
        startYielding();
        assertThat(system.inIdleClass()).isEmpty();
    }

    @Test
    void linuxReportsTheClassThatAThreadWasGiven() throws IOException {
        LinuxScheduler linux = new LinuxScheduler();
        assumeTrue(linux.allowsReturn(), "this process may not leave the idle class");
        int self = Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                .getFileName()
                .toString());
        assertThat(linux.threadIds()).contains(self);
        assertThat(linux.idleTime()).isPositive();
        assertThat(linux.processTime()).isPositive();
        assertThat(linux.waitOf(self).isNegative()).isFalse();
        assertThat(linux.stateOf(self).idleClass()).isFalse();

        linux.setIdleClass(self, true);
        try {
            assertThat(linux.stateOf(self).idleClass()).isTrue();
        } finally {
            linux.setIdleClass(self, false);
        }
        assertThat(linux.stateOf(self).idleClass()).isFalse();
    }

    private void startYielding() throws IOException {
        passSecond(1, 0);
        passSecond(1, 0);
    }

    private void passSeconds(double idleCores, double uploaderCores) throws IOException {
        for (int second = 0; second < 20; second++) {
            passSecond(idleCores, uploaderCores);
        }
    }

    private void passSecond(double idleCores, double uploaderCores) throws IOException {
        nowNanos += Duration.ofSeconds(1).toNanos();
        system.idleTime = system.idleTime.plusMillis(Math.round(idleCores * 1000));
        ThreadState uploader = system.threads.get(UPLOADER);
        Duration used = uploader.cpuTime().plusMillis(Math.round(uploaderCores * 1000));
        system.threads.put(UPLOADER, new ThreadState(uploader.name(), used, uploader.idleClass()));
        if (cores.needsReview()) {
            cores.review(nowNanos);
        }
    }

    private static final class FakeScheduler implements SpareCores.Scheduler {
        final Map<Integer, ThreadState> threads = new TreeMap<>();
        Duration idleTime = Duration.ofDays(1);
        final Set<Integer> lowered = new TreeSet<>();
        Duration waited = Duration.ZERO;
        boolean allowsReturn = true;

        List<Integer> inIdleClass() {
            return threadIds().stream().filter(id -> stateOf(id).idleClass()).toList();
        }

        @Override
        public boolean allowsReturn() {
            return allowsReturn;
        }

        @Override
        public Duration idleTime() {
            return idleTime;
        }

        @Override
        public int cores() {
            return 4;
        }

        @Override
        public Duration processTime() {
            return stateOf(UPLOADER).cpuTime();
        }

        @Override
        public Duration waitOf(int threadId) {
            return waited;
        }

        @Override
        public void setLowered(int threadId, boolean isLowered) {
            if (isLowered) {
                lowered.add(threadId);
            } else {
                lowered.remove(threadId);
            }
        }

        @Override
        public List<Integer> threadIds() {
            return List.copyOf(threads.keySet());
        }

        @Override
        public ThreadState stateOf(int threadId) {
            return threads.get(threadId);
        }

        @Override
        public void setIdleClass(int threadId, boolean idleClass) {
            ThreadState thread = stateOf(threadId);
            threads.put(threadId, new ThreadState(thread.name(), thread.cpuTime(), idleClass));
        }
    }
}
