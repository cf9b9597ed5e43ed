package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.client.AsyncClient;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Fills, empties and restores the keys that are kept for this, and knows at each moment what they must hold. */
final class Restores {
    private final World world;
    private final Simulator simulator;
    private final Terminal terminal;
    private final Jobs jobs;
    private Map<Key, String> expected = new TreeMap<>();
    private List<Version> versionsWhenIdle = List.of();
    private int largeValuesLeft;

    Restores(World world, Terminal terminal, Jobs jobs) {
        this.world = world;
        this.simulator = world.simulator();
        this.terminal = terminal;
        this.jobs = jobs;
        largeValuesLeft = world.shape().has(Extra.LARGE_VALUES) ? 1 : 0;
    }

    void fill() {
        overwrite(0.8);
    }

    void empty() {
        overwrite(0);
    }

    /** Leaves most keys as they are, so that a rollback finds some that it need not write. */
    void changeSome() {
        overwrite(
                world.keys().restored.stream()
                        .filter(_ -> simulator.chance(0.3))
                        .toList(),
                0.5);
    }

    void restore(long asOf, Consumer<JobInfo> meanwhile) {
        if (backedUpAt(asOf).isEmpty()) {
            // Such a restore is refused.
            return;
        }
        empty();
        long requestId = simulator.random().nextLong();
        load(
                new JobCalls.StartRestore(requestId, Jobs.URI, null, asOf, Keyspace.RESTORED_PREFIX),
                () -> valuesOf(backedUpAt(asOf)),
                meanwhile);
    }

    /**
     * Runs a job that gives the keys the {@code loaded} values. One that does not complete must leave them as they were. The
     * given action runs while it is unfinished.
     */
    void load(JobCalls.Start start, Supplier<Map<Key, String>> loaded, Consumer<JobInfo> meanwhile) {
        long newestBefore =
                versionsWhenIdle.stream().mapToLong(Version::timestamp).max().orElse(0);
        JobInfo job = jobs.start(start);
        boolean replaces = start instanceof JobCalls.ReplaceKeys;
        boolean complete = false;
        if (job != null) {
            meanwhile.accept(job);
            complete = jobs.finish(job).state() == JobState.COMPLETE;
        }
        simulator.count(start.getClass().getSimpleName() + (complete ? ": complete" : ": given up"));
        if (complete) {
            expected = loaded.get();
        } else if (replaces) {
            world.ledger().forgetAfter(Keyspace.RESTORED, newestBefore);
        } else {
            world.ledger().forgetIfDiscarded(Keyspace.RESTORED, newestBefore);
        }
        versionsWhenIdle = world.ledger().all(Keyspace.RESTORED);
        requireExpected();
        world.history()
                .endRestore(Keyspace.RESTORED, newestBefore, terminal.await("the time", AsyncClient::now), replaces);
        List<Version> written =
                world.ledger().select(Keyspace.RESTORED, Selection.changes(newestBefore, Long.MAX_VALUE));
        if (!written.isEmpty()) {
            tryScanAsOf(simulator.pick(written).timestamp());
        }
    }

    /** Users seldom hit a time inside a restore. It is usually refused, and any answer is judged. */
    private void tryScanAsOf(long asOf) {
        terminal.await(
                "a scan",
                client -> client.scan(Keyspace.RESTORED, asOf, 100)
                        .thenAccept(page -> {
                            Span covered = page.resume() == null
                                    ? Keyspace.RESTORED
                                    : Keyspace.RESTORED.withEnd(page.resume());
                            world.history().scanned(page.rows(), covered, asOf);
                        })
                        .handle((_, failure) -> failure == null));
    }

    /** The history judges whether the collection is right about it. */
    List<Version> backedUpAt(long asOf) {
        return Backups.checkChain(world, Backups.openCopyOf(world.destination()), "a restore", asOf).stream()
                .filter(version -> Keyspace.RESTORED.contains(version.key()))
                .toList();
    }

    private void overwrite(double liveShare) {
        overwrite(world.keys().restored, liveShare);
    }

    /** Gives each key a new value with this probability, and deletes it otherwise. */
    private void overwrite(List<Key> keys, double liveShare) {
        requireExpected();
        Map<Key, String> values = new TreeMap<>(expected);
        for (Key key : keys) {
            if (simulator.chance(liveShare)) {
                byte[] value = largeValuesLeft-- > 0 ? LargeValueUser.newValue(simulator) : world.newValue();
                values.put(key, new String(value, ISO_8859_1));
                terminal.await("a write", client -> client.put(key, value));
            } else if (values.remove(key) != null) {
                terminal.await("a delete", client -> client.delete(key));
            }
        }
        expected = values;
        versionsWhenIdle = world.ledger().all(Keyspace.RESTORED);
    }

    /** Also catches a load that arrives after its restore has ended, even one that changes no value. */
    private void requireExpected() {
        List<Version> found = new ArrayList<>();
        for (Key key : world.keys().restored) {
            found.add(terminal.await("a read of " + key, client -> client.get(key)));
        }
        assertThat(valuesOf(found)).as("the restored keys").isEqualTo(expected);
        assertThat(world.ledger().all(Keyspace.RESTORED))
                .as("the versions of the restored keys, since nobody has been writing them")
                .isEqualTo(versionsWhenIdle);
    }

    static Map<Key, String> valuesOf(List<Version> versions) {
        Map<Key, String> values = new TreeMap<>();
        versions.stream()
                .filter(Version::isLive)
                .forEach(version -> values.put(version.key(), new String(version.value(), ISO_8859_1)));
        return values;
    }
}
