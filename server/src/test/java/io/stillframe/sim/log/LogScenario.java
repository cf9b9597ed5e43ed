package io.stillframe.sim.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftLog;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.FailedSync;
import io.stillframe.sim.PowerCut;
import io.stillframe.sim.SimFile;
import io.stillframe.sim.SimFolder;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.wal.DamagedLogException;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Makes random changes, crashes, and requires the recovered log to equal the model after some prefix of the changes
 * that includes every acknowledged one. Last, it damages a file: the log must then refuse to open, or be whole.
 *
 * <p>With checkpoints, it also damages a file before some lives, and goes on with any log that opens.
 */
public final class LogScenario {
    private static final int LIVES = 8;
    private static final int PEERS = 3;

    private final Simulator simulator;
    private final RandomGenerator random;
    private final SimMachine machine;
    private final SimFolder folder = new SimFolder();
    private final WalOptions options;
    private final int ranges;
    private final boolean checkpoints;

    /** Every range's model after each change. */
    private final List<List<ModelLog>> history = new ArrayList<>();

    private final long[] released;
    private final long[] releasedEver;
    private final long[] witnessed = new long[PEERS];
    private long acknowledged;
    private long lastTimestamp;
    private boolean syncFailed;
    private SimProcess process;
    private Loop loop;
    private Wal wal;

    public LogScenario(Simulator simulator, boolean checkpoints) {
        this.simulator = simulator;
        this.checkpoints = checkpoints;
        random = simulator.random();
        machine = simulator.newMachine("node");
        long segmentBytes = 512L << random.nextInt(4);
        options = new WalOptions(
                segmentBytes * random.nextInt(1, checkpoints ? 60 : 6), 256, segmentBytes, 64L << random.nextInt(10));
        ranges = random.nextInt(1, 6);
        released = new long[ranges];
        releasedEver = new long[ranges];
        history.add(new ArrayList<>(Collections.nCopies(ranges, ModelLog.EMPTY)));
    }

    public void run() {
        for (int life = 0; life < LIVES; life++) {
            recoverThroughPowerCuts();
            if (checkpoints && random.nextBoolean()) {
                damageAndGoOn();
            }
            if (ranges % 2 == 0) {
                wal.keepParity();
            }
            // Some seeds never keep the copy, and the others begin to in the middle of some life.
            wal.keepCopyOnce(() -> history.size() > options.cacheBytes() / 8);
            folder.cutPowerAfter(random.nextInt(300));
            maybeFailSync(40);
            loop.execute(() -> act(random.nextInt(500)));
            simulator.runFor(Duration.ofMillis(random.nextInt(400)));
            crash((!process.isAlive() && !syncFailed) || random.nextBoolean());
        }
        recoverThroughPowerCuts();
        loop.execute(() -> act(100));
        simulator.runFor(Duration.ofSeconds(5));
        wal.sync(() -> {});
        simulator.runFor(Duration.ofSeconds(5));
        acknowledged = history.size() - 1L;
        crash(true);
        damageAndRecover();
    }

    private void maybeFailSync(int withinSyncs) {
        if (simulator.chance(0.3)) {
            folder.failSyncAfter(random.nextInt(withinSyncs), random);
        }
    }

    private void crash(boolean losePower) {
        process.kill();
        folder.cancelPowerCut();
        folder.cancelSyncFailure();
        if (losePower) {
            folder.losePower(random);
        }
    }

    private void recoverThroughPowerCuts() {
        while (true) {
            try {
                if (simulator.chance(0.3)) {
                    folder.cutPowerAfter(random.nextInt(12));
                }
                maybeFailSync(12);
                open();
                break;
            } catch (PowerCut | FailedSync e) {
                simulator.count("crashes during recovery");
                crash(random.nextBoolean());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        folder.cancelPowerCut();
        folder.cancelSyncFailure();
        checkRecovered();
    }

    private void open() throws IOException {
        process = machine.start();
        syncFailed = false;
        process.onHalt(cause -> {
            assertThat(FailedSync.explains(cause)).as("a halt for %s", cause).isTrue();
            simulator.count("halts after a failed sync");
            syncFailed = true;
        });
        loop = process.newLoop("range");
        wal = Wal.open(process, loop, folder.mount(), options);
    }

    private void damageAndRecover() {
        List<String> names = List.copyOf(folder.files().keySet());
        SimFile file = folder.files().get(simulator.pick(names));
        int offset = random.nextInt(Math.max(1, file.size()));
        if (file.size() > 0 && random.nextBoolean()) {
            file.flipBit(offset, random.nextInt(8));
        } else {
            // No longer than a batch header: wiping the whole end of a log cannot be told from never writing it.
            file.write(offset, ByteBuffer.wrap(payload(random.nextInt(1, 44))));
        }
        try {
            open();
            checkRecovered();
            simulator.count("damage that missed the data");
        } catch (DamagedLogException e) {
            simulator.count("damage reported");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A start has just closed the earlier segments, so no damage to them can pass for a torn write. */
    private void damageAndGoOn() {
        crash(false);
        List<String> segments = folder.files().keySet().stream()
                .filter(name -> name.endsWith(".log"))
                .toList();
        if (segments.size() > 1) {
            SimFile file = folder.files().get(simulator.pick(segments.subList(0, segments.size() - 1)));
            int offset = random.nextInt(file.size());
            int length = Math.min(file.size() - offset, 1 << random.nextInt(10));
            ByteBuffer sound =
                    ByteBuffer.allocate(length).put(file.read(offset, length)).flip();
            file.write(offset, ByteBuffer.wrap(random.nextBoolean() ? payload(length) : new byte[length]));
            try {
                open();
                simulator.count(wal.skippedDamage() == null ? "damage that missed the data" : "damage got past");
            } catch (DamagedLogException e) {
                simulator.count("damage to what was needed");
                file.write(offset, sound);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            file.sync();
            crash(false);
        }
        recoverThroughPowerCuts();
    }

    private void checkRecovered() {
        long position = wal.durablePosition();
        assertThat(position).as("the recovered position").isBetween(acknowledged, history.size() - 1L);
        if (position < history.size() - 1) {
            simulator.count("recoveries that lost unsynced changes");
        }
        history.subList((int) position + 1, history.size()).clear();
        acknowledged = position;
        for (int peer = 0; peer < PEERS; peer++) {
            assertThat(wal.witnessed(peer)).as("a witness note").isGreaterThanOrEqualTo(witnessed[peer]);
        }
        for (int range = 0; range < ranges; range++) {
            assertThat(wal.rangeIds().contains((long) range)).isEqualTo(model(range) != ModelLog.EMPTY);
            released[range] = wal.log(range).baseIndex();
            checkState(range);
            boolean[] done = {false};
            checkEntries(range, released[range] + 1, () -> done[0] = true);
            simulator.await("entries to be read back", Duration.ofMinutes(1), () -> done[0]);
            if (checkpoints) {
                // What was released is never replaced, in a later life either.
                released[range] = Math.clamp(
                        releasedEver[range], released[range], wal.log(range).lastIndex());
            }
        }
    }

    private void checkState(int range) {
        RaftLog log = wal.log(range);
        ModelLog model = model(range);
        long base = model.base().index();
        assertThat(log.baseIndex()).as("the base").isBetween(base, Math.max(base, releasedEver[range]));
        assertThat(new long[] {log.lastIndex(), log.lastTimestamp(), log.term(), log.votedFor(), log.savedCommit()})
                .containsExactly(
                        model.last().index(), model.last().timestamp(), model.term(), model.votedFor(), model.commit());
        List<Long> memberships = new ArrayList<>();
        for (long index = log.baseIndex(); index <= log.lastIndex(); index++) {
            Entry entry = model.at(index);
            if (log.termAt(index) != entry.term()) {
                throw new AssertionError("Range " + range + " has the wrong term at " + index);
            }
            if (index > log.baseIndex() && entry.kind() == Entry.Kind.MEMBERSHIP) {
                memberships.add(entry.timestamp());
            }
        }
        assertThat(log.membershipEntries().stream().map(Entry::timestamp).toList())
                .isEqualTo(memberships);
        if (log.baseIndex() > base) {
            simulator.count("checks after entries were dropped");
        }
    }

    private void checkEntries(int range, long from, Runnable whenDone) {
        RaftLog log = wal.log(range);
        long next = Math.max(from, log.baseIndex() + 1);
        while (next <= log.lastIndex()) {
            long wanted = next;
            long to = next + random.nextInt(20);
            List<Entry> entries =
                    log.entries(next, to, random.nextInt(600), () -> checkEntries(range, wanted, whenDone));
            if (entries.isEmpty()) {
                simulator.count("loads from disk");
                return;
            }
            for (Entry entry : entries) {
                if (next > to || !same(entry, model(range).at(next++))) {
                    throw new AssertionError("Range " + range + " gave a wrong entry: " + entry);
                }
            }
        }
        whenDone.run();
    }

    private void act(int remaining) {
        if (checkpoints && simulator.chance(0.02)) {
            wal.checkpoint();
        }
        int range = random.nextInt(ranges);
        RaftLog log = wal.log(range);
        long unreleased = random.nextLong(released[range], log.lastIndex() + 1);
        switch (random.nextInt(20)) {
            case 0 -> vote(range);
            case 1 -> commit(range);
            case 2 -> append(range, unreleased + 1);
            case 3 -> log.evictThrough(unreleased);
            case 4, 5 -> release(range, unreleased);
            case 6 -> checkEntries(range, unreleased - random.nextInt(20), () -> {});
            case 7 -> checkState(range);
            case 8 -> maybeReset(range);
            case 9, 10, 11, 12 -> sync();
            default -> append(range, log.lastIndex() + 1);
        }
        if (remaining > 0) {
            loop.schedule(Duration.ofNanos(random.nextInt(1_000_000)), () -> act(remaining - 1));
        }
    }

    private void append(int range, long index) {
        long term = model(range).at(index - 1).term() + (simulator.chance(0.2) ? random.nextInt(3) : 0);
        byte[] payload = payload(random.nextInt(simulator.chance(0.02) ? 5000 : 60));
        Entry entry = new Entry(index, term, ++lastTimestamp, simulator.pick(List.of(Entry.Kind.values())), payload);
        wal.log(range).append(entry);
        record(range, model(range).append(entry));
    }

    private void vote(int range) {
        long term = model(range).term() + 1;
        int node = random.nextInt(5);
        wal.log(range).saveVote(term, node);
        record(range, model(range).vote(term, node));
    }

    private void commit(int range) {
        long index = model(range).commit() + 1;
        wal.log(range).saveCommit(index);
        record(range, model(range).commit(index));
    }

    private void maybeReset(int range) {
        if (simulator.chance(0.1)) {
            long index = random.nextLong(model(range).last().index() + 30);
            long term = index == 0 ? 0 : random.nextInt(9);
            wal.log(range).reset(index, term, ++lastTimestamp);
            released[range] = index;
            record(range, model(range).reset(index, term, lastTimestamp));
        }
    }

    /** Range 0 is stuck: it never releases anything, or with checkpoints only now and then. */
    private void release(int range, long index) {
        if (range != 0 || (checkpoints && simulator.chance(0.3))) {
            wal.log(range).releaseThrough(index);
            released[range] = index;
            releasedEver[range] = Math.max(releasedEver[range], index);
        }
    }

    private void sync() {
        int peer = random.nextInt(PEERS);
        long seen = simulator.chance(0.05) ? ++lastTimestamp : 0;
        long position = history.size() - 1L;
        wal.witness(peer, seen);
        wal.sync(() -> {
            assertThat(position).as("callbacks run in order").isGreaterThanOrEqualTo(acknowledged);
            assertThat(wal.durablePosition()).isGreaterThanOrEqualTo(position);
            acknowledged = position;
            witnessed[peer] = Math.max(witnessed[peer], seen);
        });
    }

    private ModelLog model(int range) {
        return history.getLast().get(range);
    }

    private void record(int range, ModelLog changed) {
        List<ModelLog> next = new ArrayList<>(history.getLast());
        next.set(range, changed);
        history.add(next);
    }

    private byte[] payload(int length) {
        byte[] payload = new byte[length];
        random.nextBytes(payload);
        return payload;
    }

    private static boolean same(Entry one, Entry other) {
        return one.index() == other.index()
                && one.term() == other.term()
                && one.timestamp() == other.timestamp()
                && one.kind() == other.kind()
                && Arrays.equals(one.payload(), other.payload());
    }
}
