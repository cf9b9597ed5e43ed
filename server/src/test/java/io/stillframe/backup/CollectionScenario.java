package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.protocol.Key;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.cluster.KeyFiles;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Two clusters with short retentions share one collection, and their operators give random commands through outages,
 * lost answers and power cuts. {@link Mergers} work beside them. {@link CollectionModel} judges the collection after each.
 */
public final class CollectionScenario {
    private static final int STEPS = 50;

    private final Simulator simulator;
    private final MemoryDestination files = new MemoryDestination();
    private final CollectionModel model;
    private final List<CollectionUser> users;
    private final Mergers mergers;
    private final boolean deletes;

    public CollectionScenario(Simulator simulator) {
        this.simulator = simulator;
        Duration keep = simulator.chance(0.5) ? Duration.ZERO : Duration.ofSeconds(40);
        model = new CollectionModel(simulator, files, keep);
        users = List.of(
                new CollectionUser(simulator, "a", files, model, keep),
                new CollectionUser(simulator, "b", files, model, keep));
        deletes = simulator.chance(0.4);
        mergers = new Mergers(simulator, files, model);
    }

    public void run() {
        CollectionUser active = users.getFirst();
        for (int step = 0; step < STEPS; step++) {
            users.forEach(CollectionUser::write);
            if (simulator.chance(0.06)) {
                active = otherThan(active);
                active.takeOver();
            } else if (deletes && simulator.chance(0.1)) {
                delete();
            } else {
                (simulator.chance(0.85) ? active : otherThan(active)).doSomething();
            }
            if (simulator.chance(0.4)) {
                mergers.doSomething(active.now());
            }
            simulator.runFor(Duration.ofMillis(simulator.random().nextInt(simulator.chance(0.1) ? 20_000 : 3_000)));
            model.look(active.now());
            users.forEach(CollectionUser::noteCover);
        }
        users.forEach(CollectionUser::heal);
        active.requireBackedUp();
        model.checkEveryMoment();
        restoreSomeMoment();
        users.forEach(CollectionUser::requireNoFalseAlarm);
        active.requireAnOmissionToBeCured();
    }

    private CollectionUser otherThan(CollectionUser user) {
        return users.get(1 - users.indexOf(user));
    }

    private void delete() {
        List<BackupSummary> backups = model.contents().backups();
        if (backups.isEmpty()) {
            return;
        }
        String id = simulator
                .pick(List.of(backups.getFirst(), backups.getLast(), simulator.pick(backups)))
                .id();
        try {
            model.withPresentKey()
                    .deletions()
                    .delete(Set.of(id), users.getFirst().now(), Runnable::run);
            simulator.log(() -> "OPERATOR deleted " + id);
            simulator.count("deletions: done");
            model.onDeletion();
            users.forEach(CollectionUser::forgetCover);
        } catch (ArchiveException _) {
            simulator.count("deletions: refused");
        }
    }

    /** On a real cluster, from a copy, so that no pruning overtakes the choice. */
    private void restoreSomeMoment() {
        MemoryDestination copy = new MemoryDestination();
        copy.files().putAll(files.files());
        Period period = simulator.pick(model.restorable());
        long moment = simulator.random().nextLong(period.from(), period.to() + 1);
        String keyFile = model.opensWithKey(period.clusterId(), moment) ? KeyFiles.path(model.presentKey()) : null;
        TestCluster target = new TestCluster(simulator, "c", 1, copy);
        target.completed(
                target.call(new JobCalls.StartRestore(1, URI, keyFile, moment, Key.EMPTY, period.clusterId())));
        assertThat(target.contents())
                .isEqualTo(model.writesOf(period.clusterId()).contentsAt(moment));
    }
}
