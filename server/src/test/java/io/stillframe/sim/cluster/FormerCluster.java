package io.stillframe.sim.cluster;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Piece;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.history.Ledger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Stands in for a cluster that is gone. It has left a chain of many small files, with values for the keys that clients will use. */
final class FormerCluster {
    private final World world;
    private final Simulator simulator;
    private final Ledger versions = new Ledger();
    private final List<Key> untouched = new ArrayList<>();
    private long time;

    FormerCluster(World world) {
        this.world = world;
        simulator = world.simulator();
        int each = simulator.pick(List.of(1, 5, 20));
        for (Key key : world.keys().registers) {
            IntStream.range(0, each).forEach(number -> untouched.add(Key.of(key + "/old" + number)));
        }
        untouched.addAll(world.keys().restored);
        change(0.9);
        backUp(Kind.FULL, 0);
        for (int left = simulator.random().nextInt(4); left > 0; left--) {
            long from = time;
            change(0.3);
            backUp(Kind.INCREMENTAL, from);
        }
    }

    /** Its last state, as the cluster that is born from it at that time has it. */
    List<Version> rowsAt(long birth) {
        return versions.select(Span.ALL, Selection.stateAt(time)).stream()
                .map(row -> new Version(row.key(), birth, row.value(), row.expires()))
                .toList();
    }

    private void change(double share) {
        time++;
        Keyspace keys = world.keys();
        keys.registers.forEach(key -> maybeWrite(key, share, world.newValue(), Version.NEVER));
        keys.counters.forEach(
                key -> maybeWrite(key, share, number(simulator.random().nextInt()), Version.NEVER));
        keys.groups.forEach(group -> maybeWrite(group.getLast(), share, world.newValue(), Version.NEVER));
        for (Key key : untouched) {
            // They have expired by the chain's end, or since then, or never will.
            long expires =
                    simulator.pick(List.of(Version.NEVER, Version.NEVER, time + 1, time + 100, ModelSource.FAR_FUTURE));
            maybeWrite(key, share, world.newValue(), expires);
        }
        for (int i = 1; i < keys.accounts.size(); i += 2) {
            int balance = simulator.random().nextInt();
            versions.add(new Version(keys.accounts.get(i - 1), time, number(balance)));
            versions.add(new Version(keys.accounts.get(i), time, number(-(long) balance)));
        }
    }

    private void maybeWrite(Key key, double share, byte[] value, long expires) {
        if (simulator.chance(share)) {
            versions.add(simulator.chance(0.8) ? new Version(key, time, value, expires) : new Version(key, time, null));
        }
    }

    private static byte[] number(long value) {
        return Long.toString(value).getBytes(StandardCharsets.UTF_8);
    }

    private void backUp(Kind kind, long from) {
        Archive archive = new Archive(world.destination().withoutFaults(), null);
        BackupSpec spec = new BackupSpec("backup-" + time, ModelSource.CLUSTER, kind, from, time, List.of());
        double cutRate = simulator.pick(List.of(0.05, 0.3, 0.8));
        List<Piece> pieces = new ArrayList<>();
        DataFileWriter file = archive.newFile(spec.id(), simulator.random());
        Cursor start = Cursor.at(Key.EMPTY);
        for (Version version : versions.select(
                Span.ALL, kind == Kind.FULL ? Selection.stateAt(time) : Selection.changes(from, time))) {
            if (simulator.chance(cutRate)) {
                file.endPiece(start, Cursor.at(version.key()));
                pieces.addAll(file.upload());
                file = archive.newFile(spec.id(), simulator.random());
                start = Cursor.at(version.key());
            }
            file.add(version);
        }
        file.endPiece(start, Cursor.at(Key.EMPTY));
        pieces.addAll(file.upload());
        archive.publish(spec, pieces, simulator.random());
    }
}
