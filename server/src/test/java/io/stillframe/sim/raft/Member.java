package io.stillframe.sim.raft;

import io.stillframe.environment.Knob;
import io.stillframe.raft.Alibi;
import io.stillframe.raft.Entry;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Membership;
import io.stillframe.raft.Raft;
import io.stillframe.raft.RaftHost;
import io.stillframe.raft.RaftLog;
import io.stillframe.raft.RaftMessage;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.wal.Wal;
import io.stillframe.wal.WalOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** One run of one server: the production Raft and log, and a host for them. */
final class Member implements RaftHost {
    private static final Duration TICK = Duration.ofMillis(25);
    private static final Duration HEARTBEAT = Duration.ofMillis(100);
    private static final Duration FLUSH = Duration.ofMillis(700);
    private static final Duration COPY_TIMEOUT = Duration.ofMillis(500);

    final SimProcess process;
    final Loop loop;
    final RaftLog log;
    final Heartbeats heartbeats;
    final Raft raft;

    private final Simulator simulator;
    private final Server server;
    private final Datagrams network;
    private final Safety safety;
    private final Wal wal;
    private Applied applied;
    private boolean flushDue;
    private boolean awake;
    private boolean willing = true;

    Member(Simulator simulator, Server server, Datagrams network, Safety safety, WalOptions options)
            throws IOException {
        this.simulator = simulator;
        this.server = server;
        this.network = network;
        this.safety = safety;
        process = server.machine.start();
        loop = process.newLoop("range");
        wal = Wal.open(process, loop, server.folder.mount(), options);
        log = wal.log(1);
        applied = server.flushed;
        alignLog();
        heartbeats = new Heartbeats(this, network, ++server.boots);
        raft = new Raft(log, this, heartbeats);
        loop.repeat(HEARTBEAT, heartbeats::beat);
        loop.repeat(FLUSH, this::flushState);
        loop.execute(this::apply);
        wake();
    }

    @Override
    public long valueOf(Knob knob) {
        return simulator.tuning().valueOf(knob);
    }

    @Override
    public int self() {
        return server.id;
    }

    @Override
    public long nanoTime() {
        return loop.nanoTime();
    }

    @Override
    public long steadyNanos() {
        return process.steadyNanos();
    }

    @Override
    public Alibi alibi() {
        return null;
    }

    @Override
    public long random(long bound) {
        return simulator.random().nextLong(bound);
    }

    @Override
    public long clock() {
        return process.wallNanos();
    }

    @Override
    public long appliedIndex() {
        return applied.index();
    }

    @Override
    public Membership appliedMembership() {
        return applied.members();
    }

    @Override
    public boolean hasData() {
        return applied != Applied.NOTHING;
    }

    @Override
    public boolean wantsToLead() {
        return willing;
    }

    @Override
    public boolean isLost(int member) {
        return false;
    }

    @Override
    public boolean hasRoomFor(int node) {
        return !simulator.chance(0.02);
    }

    @Override
    public boolean mayCatchUp(int node, boolean hasBegun) {
        boolean may = simulator.chance(0.5);
        if (!may) {
            wake();
        }
        return may;
    }

    @Override
    public void chargeCatchUp(long bytes) {}

    @Override
    public void send(int to, RaftMessage message) {
        simulator.log(() -> self() + " -> " + to + " " + message);
        safety.onSend(message);
        network.send(self(), to, receiver -> receiver.receive(self(), message));
    }

    @Override
    public void sendWhenDurable(int to, RaftMessage message) {
        wal.sync(() -> send(to, message));
    }

    @Override
    public void whenDurable(Runnable task) {
        wal.sync(task);
    }

    @Override
    public void wake() {
        if (!flushDue) {
            flushDue = true;
            loop.execute(() -> {
                flushDue = false;
                raft.flush();
            });
        }
        if (!awake) {
            awake = true;
            loop.schedule(TICK, this::tick);
        }
    }

    @Override
    public void startCopy(int node) {
        Leadership leadership = raft.leadership();
        Applied copy = applied;
        boolean[] ended = {false};
        loop.schedule(COPY_TIMEOUT, () -> endCopy(leadership, node, 0, ended));
        network.send(self(), node, receiver -> {
            receiver.install(copy);
            network.send(node, self(), _ -> loop.execute(() -> endCopy(leadership, node, copy.index(), ended)));
        });
    }

    @Override
    public void onCommit() {
        safety.onCommit(this);
        loop.schedule(Duration.ofNanos(random(simulator.chance(0.1) ? 200_000_000 : 1_000_000)), this::apply);
    }

    @Override
    public void onLeadershipChanged() {
        if (raft.leadership() != null) {
            safety.onLeader(this);
        }
    }

    void setWilling(boolean willing) {
        this.willing = willing;
    }

    boolean isIdle() {
        return !awake;
    }

    private void receive(int from, RaftMessage message) {
        long lastIndex = log.lastIndex();
        long lastTerm = log.termAt(lastIndex);
        raft.receive(from, message);
        if (log.lastIndex() < lastIndex || log.termAt(lastIndex) != lastTerm) {
            simulator.count("entries replaced");
        }
    }

    private void tick() {
        awake = false;
        if (raft.tick() && !awake) {
            awake = true;
            loop.schedule(TICK, this::tick);
        }
    }

    private void apply() {
        while (hasData() && applied.index() < raft.commit()) {
            List<Entry> entries = log.entries(applied.index() + 1, raft.commit(), 200, this::apply);
            if (entries.isEmpty()) {
                return;
            }
            for (Entry entry : entries) {
                safety.onApply(applied, entry);
                applied = applied.after(entry);
            }
            log.evictThrough(applied.index());
        }
    }

    private void flushState() {
        server.flushed = applied;
        log.releaseThrough(applied.index());
    }

    private void endCopy(Leadership leadership, int node, long index, boolean[] ended) {
        if (!ended[0] && raft.leadership() == leadership) {
            leadership.onCopyEnded(node, index);
        }
        ended[0] = true;
    }

    void install(Applied copy) {
        if (copy.index() > applied.index()) {
            simulator.count("copies installed");
            simulator.log(() -> self() + " installs " + copy);
            applied = copy;
            server.flushed = copy;
            alignLog();
            raft.onCopyInstalled();
        }
    }

    /** The state can be ahead of the log, after a copy or a crash. */
    private void alignLog() {
        if (applied.index() > log.lastIndex() || log.termAt(applied.index()) != applied.term()) {
            log.reset(applied.index(), applied.term(), applied.timestamp());
        }
        if (hasData() && log.term() == 0) {
            log.saveVote(Raft.FIRST_TERM, 0);
        }
        log.releaseThrough(applied.index());
    }
}
