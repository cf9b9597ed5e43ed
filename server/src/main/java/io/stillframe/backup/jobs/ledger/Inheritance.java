package io.stillframe.backup.jobs.ledger;

import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Window;
import io.stillframe.backup.api.RestoreMode;
import io.stillframe.backup.jobs.state.Following;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.environment.Feature;
import io.stillframe.meta.Changes;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.protocol.StillframeException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a cluster's settings, schedules and users down to the cluster that takes its place. See journal/inheritance.md.
 *
 * <ul>
 *   <li>A cluster inherits once, just before it opens with all keys. No other job changes its configuration.
 *   <li>All that it has then gives way to its source's, but for what an operator has set since it was formed or {@linkplain #standDown
 *       stood down}.
 *   <li>Schedules come paused, since the source may be alive and still writing to their collections.
 *   <li>The job keeps its source's configuration in a row, so that it needs no collection to finish. Without one, nothing changes.
 * </ul>
 */
public final class Inheritance {
    private static final Logger LOG = LoggerFactory.getLogger(Inheritance.class);

    /** These slow a restore down to protect traffic, of which there is none yet. */
    private static final String RESTORE_SETTINGS = "restore.";

    private static final String KEY = "last";

    /** It holds until the cluster has opened again, which gives it a later {@code sourceSince}. */
    record StoodDown(long sourceSince) {}

    private final Cluster cluster;
    private final JobStore store;
    private final Ledger ledger;
    private final Term term;
    private final MetaLeader leader;
    private final SavedSchedules schedules;
    private final StandbyUsers users;
    private final MetaTable<Configuration> pending;
    private final MetaTable<Boolean> taken;
    private final MetaTable<StoodDown> stoodDown;

    public Inheritance(Term term, JobStore store, SavedSchedules schedules, Ledger ledger) {
        this.cluster = term.cluster();
        this.store = store;
        this.ledger = ledger;
        this.term = term;
        this.leader = term.leader();
        this.schedules = schedules;
        this.users = new StandbyUsers(leader);
        this.pending = leader.table("inheritance.1", Configuration.class);
        this.taken = leader.table("inherited.1", Boolean.class);
        this.stoodDown = leader.table("stood-down.1", StoodDown.class);
    }

    /** Call it as the term begins, before any job's step. Version 0.8.0 made standbys of former sources that had not stood down. */
    public void start() {
        if (store.unfinished().stream()
                .anyMatch(job -> job.order().restoresAllKeys()
                        && job.order().mode() == RestoreMode.FOLLOW
                        && job.phase().isSteerable())) {
            standDownOnce(ledger.clusterFence().isClosed(), () -> false);
        }
    }

    /** What a backup saves. */
    public Configuration own() {
        return new Configuration(leader.settings().changed(), schedules.saved(), leader.unsettledPeriods())
                .withLost(ledger.endedWindows())
                .withBranches(ledger.forks().saved())
                .withUsers(users.names())
                .withOutages(term.runningTime().gaps().stream()
                        .map(gap -> new Window(gap.from(), gap.to()))
                        .toList());
    }

    /** For a restore that has passed its checks. Unless the cluster will open with it, nothing happens. */
    public CompletableFuture<?> begin(Job restore, @Nullable Configuration source, BooleanSupplier isStopped) {
        boolean follows = restore.order().mode() == RestoreMode.FOLLOW;
        boolean isClosed = ledger.clusterFence().isClosed();
        if (isStopped.getAsBoolean()
                || !restore.order().restoresAllKeys()
                || !(follows || isClosed || ledger.isGated())) {
            return CompletableFuture.allOf();
        }
        expect(restore, source);
        // A standby may be of another size than its source. Any other needs the settings that shape ranges before it
        // makes them.
        return standDownOnce(isClosed || hasBeenSource(), isStopped)
                .thenCompose(_ -> follows || source == null || isStopped.getAsBoolean()
                        ? CompletableFuture.allOf()
                        : takeSettings(source, name -> !name.startsWith(RESTORE_SETTINGS), false));
    }

    private boolean hasBeenSource() {
        return ledger.source() != null
                || schedules.sightings().stream().anyMatch(saved -> saved.asOf() > 0)
                || store.all().stream().anyMatch(job -> job.kind().isBackup() && job.succeeds());
    }

    /** What an operator sets afterwards stays, also if the job is cancelled and started anew. */
    private CompletableFuture<?> standDownOnce(boolean wasSource, BooleanSupplier isStopped) {
        if (mark().equals(stoodDown.get(KEY))) {
            return CompletableFuture.allOf();
        }
        return wasSource ? standDown(isStopped) : note(stoodDown, KEY, mark()).commit();
    }

    /** For a source that becomes a standby. Its configuration stays in force, but none of it is its own any more. */
    public CompletableFuture<?> standDown(BooleanSupplier isStopped) {
        StoodDown mark = mark();
        return CompletableFuture.allOf(leader.changeSettings(Settings::disowned), users.doubt())
                .thenRun(() -> {
                    if (!isStopped.getAsBoolean() && mark.equals(mark())) {
                        schedules.standDown(note(stoodDown, KEY, mark)).commit();
                    }
                });
    }

    private StoodDown mark() {
        return new StoodDown(
                Math.max(ledger.forks().bornAt(), ledger.clusterFence().reopenedAt()));
    }

    /** Notes what the restore's cluster inherits once it is complete. */
    public void expect(Job restore, @Nullable Configuration source) {
        String key = Term.rowKey(restore.id());
        if (source != null && !source.equals(pending.get(key))) {
            leader.changes().put(pending, key, source).commit();
        }
    }

    /** The same for each later backup that a standby applies. Whom its source has shut out cannot steer it from then on. */
    public void follow(Job standby, @Nullable Configuration source) {
        expect(standby, source);
        if (source != null && source.users() != null) {
            users.withdraw(source.users());
        }
    }

    /** Call it before a complete job's keys open. Safe to repeat, also once they have. */
    public CompletableFuture<?> take(Job restore) {
        String key = Term.rowKey(restore.id());
        if (!restore.order().restoresAllKeys() || taken.get(key) != null) {
            return leader.changes().commit();
        }
        Configuration source = pending.get(key);
        CompletableFuture<?> settings = source == null
                ? CompletableFuture.allOf()
                : takeSettings(source, name -> !(restore.isIrrevocable() && name.startsWith(RESTORE_SETTINGS)), true);
        CompletableFuture<?> opened = users.open(
                source == null || source.users() == null
                        ? List.of()
                        : source.users().revoked(),
                restore.following().promotion() == Following.Promotion.BY_SWITCHOVER);
        return CompletableFuture.allOf(settings, opened).thenCompose(_ -> {
            if (source != null) {
                schedules.inherit(source.schedules(), restore.expectedCollection());
            }
            return note(taken, key, true).commit();
        });
    }

    /** Version 0.8.0 leaves these rows alone, and they name what they are about. Beside an earlier one a step may be repeated. */
    private <T> Changes note(MetaTable<T> table, String key, T row) {
        return cluster.has(Feature.SWITCHOVER) ? leader.changes().put(table, key, row) : leader.changes();
    }

    /** Those that an online restore has left out so far. Safe to repeat. */
    public CompletableFuture<?> takeSettingsLate(Job restore) {
        return takeSettings(expected(restore), name -> name.startsWith(RESTORE_SETTINGS), true);
    }

    public void forget(Job restore, Changes changes) {
        String key = Term.rowKey(restore.id());
        changes.delete(pending, key);
        if (taken.get(key) != null) {
            changes.delete(taken, key);
        }
    }

    /** Unless they are taken for good, a later restore replaces them, in case this one is abandoned. */
    private CompletableFuture<Void> takeSettings(Configuration source, Predicate<String> isWanted, boolean forGood) {
        SortedMap<String, String> values = new TreeMap<>(source.settings());
        values.entrySet()
                .removeIf(setting ->
                        !isWanted.test(setting.getKey()) || !isAccepted(setting.getKey(), setting.getValue()));
        keepLeadZones(values);
        return leader.changeSettings(before -> {
                    Settings after = before.inheriting(values, forGood);
                    if (!after.changed().equals(before.changed())) {
                        LOG.info(
                                "The source's settings change this cluster's from {} to {}",
                                before.changed(),
                                after.changed());
                    }
                    return after;
                })
                .thenAccept(_ -> {});
    }

    /** They name this cluster's nodes, of which a source at another site says nothing. */
    private void keepLeadZones(SortedMap<String, String> values) {
        Set<String> zones = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        leader.nodes().forEach(node -> zones.add(node.zone()));
        Settings given = new Settings(0, values);
        if (leader.settings().isSet(Setting.LEAD_ZONES)
                && !(given.isSet(Setting.LEAD_ZONES) && zones.containsAll(given.get(Setting.LEAD_ZONES)))) {
            values.put(Setting.LEAD_ZONES.name(), leader.settings().text(Setting.LEAD_ZONES));
        }
    }

    /** Another version may have had other settings, which is no reason to stay closed. */
    private boolean isAccepted(String name, String value) {
        try {
            var _ = leader.settings().with(name, value);
            return true;
        } catch (StillframeException refusal) {
            LOG.warn("A setting of the restored cluster is left out: {}", refusal.getMessage());
            return false;
        }
    }

    public Configuration expected(Job restore) {
        return Objects.requireNonNullElse(pending.get(Term.rowKey(restore.id())), Configuration.NONE);
    }
}
