package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.copy.CopyRetention;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.inventory.Standing;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.Tiers;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.cluster.KeyFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Clusters with clocks that differ die one after another, and may come back as standbys.
 * Each successor takes the collection over with a borrowed full. Its
 * operator then prunes, deletes, pins and changes keys, through outages and power cuts. One more standby follows them all.
 */
public final class BorrowScenario {
    private static final String FAR = "/far";
    private static final int KEYS = 60;

    /** At the lowest rate, a full then takes far longer than new writes may wait. */
    private static final int VALUE_BYTES = 1200;

    private static final Pattern GAP_END = Pattern.compile(" and (\\S+) can be restored");
    private static final Duration PROMISE = Duration.ofSeconds(10);
    private static final Duration PATIENCE = Duration.ofMinutes(12);

    private final Simulator simulator;
    private final MemoryDestination files = new MemoryDestination();
    private final MemoryDestination far = new MemoryDestination();
    private final MemoryDestination share = files.withoutFaults();
    private final Map<String, Acknowledged> writes = new TreeMap<>();

    /** The newest moment of each former owner whose successor was restored to an earlier one. */
    private final Map<String, Long> abandoned = new TreeMap<>();

    /** The clusters of which the operator has deleted a backup. */
    private final Set<String> thinned = new TreeSet<>();

    private final boolean encrypts;
    private final boolean merges;
    private final boolean prunes;
    private final boolean copies;
    private TestCluster owner;
    private String ownerId;
    private @Nullable TestCluster former;
    private long bornAt;
    private long outageEndsNanos;
    private boolean pinned;
    private boolean inherited;

    public BorrowScenario(Simulator simulator) {
        this.simulator = simulator;
        encrypts = simulator.chance(0.5);
        merges = simulator.chance(0.5);
        prunes = simulator.chance(0.6);
        copies = simulator.chance(0.4);
        share.beforeEachCall((_, _) -> {
            if (simulator.nowNanos() < outageEndsNanos) {
                throw MemoryDestination.outage();
            }
        });
        owner = newCluster("a", 3, false);
        ownerId = owner.status().clusterId();
        writes.put(ownerId, owner.acknowledged);
    }

    public void run() {
        owner.load(KEYS, VALUE_BYTES);
        owner.splitEvery(KEYS, 20);
        owner.call(new ScheduleCalls.AddSchedule(1, URI, false, options()));
        awaitSaved(write(), PATIENCE);
        TestCluster bystander = newCluster("z", 1, true);
        JobInfo following = follow(bystander);
        boolean dropsWrites = false;
        for (int failovers = 1 + simulator.random().nextInt(5); failovers > 0; failovers--) {
            dropsWrites |= failOver("s" + failovers + "-");
            for (int steps = simulator.pick(List.of(0, 2, 10)); steps > 0; steps--) {
                write();
                disturb();
                simulator.runFor(Duration.ofMillis(simulator.random().nextInt(simulator.chance(0.2) ? 20_000 : 3_000)));
                look(files);
            }
            outageEndsNanos = 0;
        }
        settle();
        owner.nodes.forEach(TestNode::cutPower);
        if (!dropsWrites) {
            bystander.call(new JobCalls.PromoteJob(following.job(), false));
            await(
                    "the standby's promotion",
                    PATIENCE,
                    () -> bystander.show(following).state().isFinal(),
                    () -> bystander.status().warnings());
            assertThat(bystander.completed(following).asOf()).isEqualTo(newest());
            assertThat(bystander.contents()).isEqualTo(owner.acknowledged.contentsAt(Long.MAX_VALUE));
            simulator.count("standbys that followed every take-over");
        }
    }

    private ScheduleOptions options() {
        ObjectNode options = Json.MAPPER
                .createObjectNode()
                .put("key_file", keyFile())
                .put("full", prunes ? "*/30 * * * * *" : "0 0 29 2 *")
                .put("incremental", "*/20 * * * * *")
                .put("continuous", true)
                .put("merge", merges)
                .put("keep_nanos", prunes ? Duration.ofSeconds(40).toNanos() : 0);
        if (copies) {
            options.putObject("policy")
                    .putObject("copy")
                    .put("uri", FAR)
                    .putPOJO(
                            "retention",
                            new CopyRetention(
                                    Duration.ofSeconds(simulator.pick(List.of(0, 60)))
                                            .toNanos(),
                                    Tiers.NONE));
        }
        return ScheduleOptions.DEFAULTS.with(options);
    }

    /** Says whether the collection may have writes of the former owner that its successor lacks. */
    private boolean failOver(String name) {
        TestCluster next = former != null && simulator.chance(0.6)
                ? former
                : newCluster(name, simulator.pick(List.of(1, 3, 3)), simulator.chance(0.7));
        JobInfo job = next == former ? rejoin(former) : simulator.chance(0.6) ? follow(next) : null;
        long earlier = write();
        awaitSaved(earlier, PATIENCE);
        boolean goesBack = job == null && simulator.chance(0.3);
        long later = write();
        simulator.runFor(Duration.ofMillis(simulator.random().nextInt(4_000)));
        if (goesBack) {
            awaitSaved(later, PATIENCE);
            abandoned.put(ownerId, later);
        }
        owner.nodes.forEach(TestNode::cutPower);
        if (job == null) {
            job = next.call(new JobCalls.StartRestore(
                    next.newRequestId(),
                    URI,
                    keyFile(),
                    goesBack ? earlier : NEWEST,
                    Key.EMPTY,
                    goesBack ? ownerId : null));
        } else {
            next.call(new JobCalls.PromoteJob(job.job(), false));
        }
        long forkedAt = next.completed(job).asOf();
        assertThat(forkedAt).isGreaterThanOrEqualTo(earlier);
        List<Version> inheritance = owner.acknowledged.contentsAt(forkedAt);
        assertThat(next.contents()).isEqualTo(inheritance);
        // A lone node would wait for its operator after a power cut.
        former = owner.nodes.size() > 1 ? owner : null;
        owner = next;
        ownerId = next.status().clusterId();
        writes.put(ownerId, next.acknowledged);
        takeOver(inheritance);
        return goesBack;
    }

    private JobInfo rejoin(TestCluster returning) {
        returning.nodes.forEach(TestNode::start);
        returning.until(
                Admin.GetStatus::new, status -> status.underReplicatedRanges() + status.unavailableRanges() == 0);
        RejoinCalls.Rejoining begun = new RejoinCommand(simulator, returning::call).begin(URI, keyFile());
        assertThat(begun.dropped()).as("%s", begun).isNotNull();
        simulator.count("former owners that came back");
        return returning.until(
                returning.call(new RejoinCalls.ConfirmSaved(begun.job().job())),
                shown -> shown.lagSeconds() != null || shown.state().isFinal());
    }

    private void takeOver(List<Version> inheritance) {
        owner.set("export.rate", "1KiB");
        owner.load(simulator.pick(List.of(1, KEYS)), VALUE_BYTES);
        long startNanos = simulator.nowNanos();
        inherited = !owner.call(new ScheduleCalls.ListSchedules()).schedules().isEmpty();
        ScheduleInfo resumed = owner.call(
                inherited
                        ? new ScheduleCalls.ResumeSchedule(schedule().schedule(), true)
                        : new ScheduleCalls.AddSchedule(1, URI, true, options()));
        assertThat(resumed.borrowed()).as("%s", resumed).isNotNull();
        bornAt = resumed.lastSuccess();
        owner.acknowledged
                .stateAt(bornAt)
                .forEach(row -> owner.acknowledged.add(new Version(row.key(), bornAt - 1, null)));
        inheritance.forEach(row -> owner.acknowledged.add(new Version(row.key(), bornAt, row.value())));
        awaitSaved(write(), PROMISE.minusNanos(simulator.nowNanos() - startNanos));
        Chain chain = open(files).chain(null);
        assertThat(contentsOf(open(files), chain)).isEqualTo(owner.acknowledged.contentsAt(chain.asOf()));
        simulator.count("fulls borrowed, "
                + chain.withLent().stream().filter(backup -> backup.borrows()).count() + " deep");
    }

    private void disturb() {
        simulator
                .<Runnable>pick(List.of(
                        this::delete,
                        this::pin,
                        this::changeKey,
                        this::cutPower,
                        () -> owner.set("export.rate", simulator.pick(List.of("1KiB", "unlimited"))),
                        () -> outageEndsNanos =
                                simulator.nowNanos() + simulator.between(Duration.ZERO, Duration.ofSeconds(20))))
                .run();
    }

    /** A standby holds what it has yet to read, and the owner's newest state stays restorable. */
    private void delete() {
        Archive archive = open(files);
        List<BackupSummary> others = archive.list().stream()
                .filter(backup -> !backup.clusterId().equals(ownerId))
                .toList();
        try {
            if (!others.isEmpty()) {
                BackupSummary chosen = simulator.pick(others);
                archive.deletions().delete(Set.of(chosen.id()), 0, Runnable::run);
                simulator.count("deletions: done");
                thinned.add(chosen.clusterId());
            }
        } catch (ArchiveException refusal) {
            simulator.count(
                    refusal.getMessage().contains(" borrows ")
                            ? "deletions: refused for a loan"
                            : "deletions: refused");
        }
    }

    private void pin() {
        if (simulator.chance(0.3)) {
            open(files)
                    .deletions()
                    .pins()
                    .pin(simulator.pick(open(files).list()).id(), null);
            pinned = true;
        }
    }

    private void changeKey() {
        if (encrypts && presentKey() + 1 < KeyFiles.COUNT) {
            try {
                owner.call(new ScheduleCalls.ChangeKey(URI, keyFile(), KeyFiles.path(presentKey() + 1)));
                simulator.count("changes of key");
            } catch (StillframeException refusal) {
                simulator.log(() -> "OPERATOR is told: " + refusal.getMessage());
            }
        }
    }

    private void cutPower() {
        if (owner.nodes.size() == 1) {
            return;
        }
        TestNode victim = owner.coordinator();
        victim.cutPower();
        victim.start();
        owner.until(Admin.GetStatus::new, status -> status.underReplicatedRanges() + status.unavailableRanges() == 0);
        simulator.count("power cuts");
    }

    /** The last owner gets a full of its own, proves it, and lets its predecessors' backups go. */
    private void settle() {
        owner.set("export.rate", "unlimited");
        owner.set("replication.check-rate", "8MiB");
        long end = write();
        await(
                "a real full",
                PATIENCE,
                () -> schedule().borrowed() == null
                        && !open(files).chain(null).backups().getFirst().borrows());
        if (merges) {
            await("a proof", PATIENCE, () -> {
                View view = open(files).view();
                return view.backups().stream()
                        .anyMatch(full -> full.clusterId().equals(ownerId)
                                && full.startsChain()
                                && !view.has(full, Standing.UNPROVED));
            });
            simulator.count("merges of a borrowed full that were proved");
        }
        // A standby moves its hold each minute. That of one which has died, or has stayed behind, lasts for a day.
        simulator.runFor(Duration.ofSeconds(prunes ? 65 : 0));
        if (prunes
                && inherited
                && !pinned
                && abandoned.isEmpty()
                && open(files).deletions().holds(0).stream()
                        .allMatch(hold -> hold.clusterId().equals(ownerId))) {
            await(
                    "the former owners' backups to go",
                    PATIENCE,
                    () -> open(files).list().stream()
                            .allMatch(backup -> backup.clusterId().equals(ownerId) && !backup.borrows()));
            simulator.count("former owners pruned");
        }
        awaitSaved(end, PATIENCE);
        if (copies) {
            await("the copy", PATIENCE, () -> open(far).contents().newestAsOf(ownerId) >= end);
            look(far);
            assertThat(open(far).verify(null, Runnable::run).problems()).isEmpty();
        }
        assertThat(owner.status().warnings())
                .noneMatch(warning -> warning.contains("differ")
                        || (warning.contains("gap") && !isOperatorsGap(warning))
                        || warning.contains("borrow"));
        look(files);
        assertThat(open(files).verify(null, Runnable::run).problems()).isEmpty();
        abandoned.keySet().removeAll(thinned);
        abandoned.forEach((clusterId, moment) -> {
            Archive archive = open(files);
            assertThat(contentsOf(archive, archive.chain(moment, clusterId)))
                    .isEqualTo(writes.get(clusterId).contentsAt(moment));
            simulator.count("dropped writes that stayed");
        });
    }

    /** The operator deletes only backups of former owners, so no such gap ends after the present one's birth. */
    private boolean isOperatorsGap(String warning) {
        Matcher end = GAP_END.matcher(warning);
        return thinned.contains(ownerId)
                && end.find()
                && !Instant.parse(end.group(1)).isAfter(Timestamps.toInstant(bornAt));
    }

    /** The newest state needs no cluster's name, and a moment of each period is exact. */
    private void look(MemoryDestination place) {
        Archive archive = open(place);
        Chain newest = archive.chain(null);
        assertThat(newest.backups().getFirst().clusterId()).isEqualTo(ownerId);
        assertThat(contentsOf(archive, newest)).isEqualTo(owner.acknowledged.contentsAt(newest.asOf()));
        View view = archive.view();
        assertThat(view.warnings()).isEmpty();
        for (Period period : view.restorable()) {
            long moment = simulator.random().nextLong(period.from(), period.to() + 1);
            assertThat(contentsOf(archive, archive.chain(moment, period.clusterId())))
                    .isEqualTo(writes.get(period.clusterId()).contentsAt(moment));
            simulator.count("moments restored");
        }
    }

    private static List<Version> contentsOf(Archive archive, Chain chain) {
        List<Version> rows = new ArrayList<>();
        archive.liveKeys(chain, Span.ALL).forEachRemaining(rows::add);
        return Acknowledged.withoutTimestamps(rows);
    }

    private TestCluster newCluster(String name, int size, boolean gated) {
        Duration error = Duration.ofSeconds(simulator.pick(List.of(0, 0, -30, 30)));
        return new TestCluster(
                simulator,
                name,
                size,
                uri -> uri.endsWith(FAR) ? far : share,
                error,
                gated ? new Admin.InitForRestore() : new Admin.Init());
    }

    private JobInfo follow(TestCluster standby) {
        JobInfo job = standby.call(new JobCalls.StartStandby(
                new JobCalls.StartRestore(standby.newRequestId(), URI, keyFile(), NEWEST, Key.EMPTY)));
        return standby.until(
                job, shown -> shown.lagSeconds() != null || shown.state().isFinal());
    }

    /** Gives a time after it. */
    private long write() {
        owner.write(List.of(TestCluster.key(simulator.random().nextInt(KEYS + 5))), simulator.chance(0.3) ? -1 : 20);
        return owner.await(owner.client::now);
    }

    private void awaitSaved(long moment, Duration patience) {
        await("a backup of new writes", patience, () -> newest() >= moment);
    }

    private long newest() {
        return open(files).contents().newestAsOf(ownerId);
    }

    private void await(String what, Duration patience, BooleanSupplier condition) {
        await(
                what,
                patience,
                condition,
                () -> List.of(
                        schedule(),
                        owner.call(new JobCalls.ListJobs()).jobs().stream()
                                .filter(job -> !job.state().isFinal())
                                .toList()));
    }

    private void await(String what, Duration patience, BooleanSupplier condition, Supplier<?> state) {
        long deadline = simulator.nowNanos() + patience.toNanos();
        while (!condition.getAsBoolean()) {
            if (simulator.nowNanos() > deadline) {
                throw new AssertionError("waited in vain for " + what + ": " + state.get());
            }
            simulator.runFor(patience.compareTo(PROMISE) <= 0 ? Duration.ofMillis(100) : Duration.ofSeconds(2));
        }
    }

    private ScheduleInfo schedule() {
        return owner.call(new ScheduleCalls.ListSchedules()).schedules().getFirst();
    }

    private Archive open(MemoryDestination place) {
        return new Archive(place, encrypts ? key(presentKey()) : null);
    }

    private @Nullable String keyFile() {
        return encrypts ? KeyFiles.path(presentKey()) : null;
    }

    private int presentKey() {
        String id = new Archive(files, null).ownership().keyId();
        return IntStream.range(0, KeyFiles.COUNT)
                .filter(number -> key(number).id().equals(id))
                .findFirst()
                .orElse(0);
    }

    private static EncryptionKey key(int number) {
        return EncryptionKey.read(Path.of(KeyFiles.path(number)));
    }
}
