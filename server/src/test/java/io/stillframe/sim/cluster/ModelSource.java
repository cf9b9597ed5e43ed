package io.stillframe.sim.cluster;

import io.stillframe.archive.Archive;
import io.stillframe.archive.History;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.Kind;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.history.Ledger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Stands in for another cluster: it changes its keys, and keeps backing them up into the world's collection. */
final class ModelSource {
    static final String CLUSTER = "source";

    /** This source's clock only counts writes. So to the cluster, an earlier deadline has passed, and a later one never does. */
    static final long FAR_FUTURE = 4_000_000_000_000_000_000L;

    private final World world;
    private final Simulator simulator;
    private final Ledger versions = new Ledger();
    private final List<Key> keys;
    private long time;
    private long newestBackup;
    private boolean prunes;
    private boolean stopped;

    ModelSource(World world) {
        this.world = world;
        simulator = world.simulator();
        keys = Stream.concat(world.keys().all.stream(), world.keys().restored.stream())
                .toList();
        keys.forEach(key -> write(key, true));
        backUp(Kind.FULL);
        simulator.after(0, this::act);
    }

    long newestBackup() {
        return newestBackup;
    }

    List<Version> stateAt(Span span, long asOf) {
        return versions.select(span, Selection.stateAt(asOf));
    }

    /** While it prunes, it keeps only its newest full backup and what readers hold. */
    void setPrunes(boolean on) {
        prunes = on;
    }

    void stop() {
        stopped = true;
    }

    /** A full backup leaves a gap, since the next incremental starts from it. */
    private void act() {
        if (stopped) {
            return;
        }
        do {
            write(simulator.pick(keys), simulator.chance(0.7));
        } while (simulator.chance(0.85));
        backUp(simulator.chance(0.08) ? Kind.FULL : Kind.INCREMENTAL);
        simulator.after(simulator.between(Duration.ofMillis(100), Duration.ofSeconds(2)), this::act);
    }

    private void write(Key key, boolean live) {
        time++;
        String value =
                time + " ".repeat(simulator.random().nextInt(world.shape().valueBytesMax()));
        List<Version> present = stateAt(new Span(key, key.next()), time);
        byte[] bytes = present.isEmpty() || simulator.chance(0.7)
                ? value.getBytes(StandardCharsets.UTF_8)
                : present.getFirst().value();
        long expires = simulator.pick(List.of(Version.NEVER, Version.NEVER, time + 30, FAR_FUTURE + time));
        versions.add(live ? new Version(key, time, bytes, expires) : new Version(key, time, null));
    }

    /** It works on a copy, out of the faults' reach. */
    private void backUp(Kind kind) {
        MemoryDestination copy = new MemoryDestination();
        copy.files().putAll(world.destination().files());
        Archive archive = new Archive(copy, null);
        long from = kind == Kind.FULL ? 0 : newestBackup;
        BackupSpec spec = new BackupSpec("backup-" + time, CLUSTER, kind, from, time, List.of());
        DataFileWriter file = archive.newFile(spec.id(), simulator.random());
        versions.select(Span.ALL, kind == Kind.FULL ? Selection.stateAt(time) : Selection.changes(from, time))
                .forEach(file::add);
        file.endPiece(Cursor.at(Key.EMPTY), Cursor.at(Key.EMPTY));
        archive.publish(spec, file.upload(), simulator.random());
        if (prunes && !History.prune(archive, CLUSTER, time).isEmpty()) {
            simulator.count("prunes by the source");
        }
        world.destination().files().clear();
        world.destination().files().putAll(copy.files());
        newestBackup = time;
    }
}
