package io.stillframe.backup.jobs.ledger;

import io.stillframe.archive.format.Configuration;
import io.stillframe.backup.jobs.state.Following;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.SavedSchedules;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.StillframeException;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a cluster's settings and schedules down, through its backups, to the cluster that takes its place. What an
 * operator has set there already stays. Schedules come paused, since the old cluster may be alive and still writing to
 * their collections. A restore keeps its source's configuration in a row, so that it needs no collection to finish.
 */
public final class Inheritance {
    private static final Logger LOG = LoggerFactory.getLogger(Inheritance.class);

    /** These slow a restore down to protect traffic, of which there is none yet. */
    private static final String RESTORE_SETTINGS = "restore.";

    private final Ledger ledger;
    private final MetaLeader leader;
    private final SavedSchedules schedules;
    private final MetaTable<Configuration> pending;

    public Inheritance(Term term, SavedSchedules schedules, Ledger ledger) {
        this.ledger = ledger;
        this.leader = term.leader();
        this.schedules = schedules;
        this.pending = leader.table("inheritance.1", Configuration.class);
    }

    /** What a backup saves. */
    public Configuration own() {
        return new Configuration(leader.settings().changed(), schedules.saved(), leader.unsettledPeriods())
                .withLost(ledger.endedWindows())
                .withBranches(ledger.forks().saved());
    }

    /** Notes what the restore's cluster inherits once it is complete. */
    public void expect(Job restore, @Nullable Configuration source) {
        String key = Term.rowKey(restore.id());
        if (source != null && !source.equals(pending.get(key))) {
            leader.changes().put(pending, key, source).commit();
        }
    }

    /** Takes the settings that shape the ranges, such as the replication factor, before there are any. */
    public CompletableFuture<?> takeSettingsEarly(Job restore) {
        return takeSettings(settingsOf(restore, false), false);
    }

    /** Those that an online restore has left out so far. Safe to repeat. */
    public CompletableFuture<?> takeSettingsLate(Job restore) {
        return takeSettings(settingsOf(restore, true), true);
    }

    private Map<String, String> settingsOf(Job restore, boolean ofRestores) {
        SortedMap<String, String> settings = new TreeMap<>(expected(restore).settings());
        settings.keySet().removeIf(name -> name.startsWith(RESTORE_SETTINGS) != ofRestores);
        return settings;
    }

    /** Safe to repeat. */
    public CompletableFuture<?> take(Job restore) {
        Configuration source = expected(restore);
        if (restore.order().hasRejoined()
                || (restore.order().restoresAllKeys() && ledger.clusterFence().isClosed())) {
            // A former source's outdated --keep would prune what the successor was told to keep.
            source.schedules().forEach(schedules::dropIfAltered);
        }
        source.schedules()
                .forEach(saved -> schedules.adopt(saved, restore.order().collection()));
        // A standby may follow again after the way back, and must then tell what its operator has set from what it was
        // given.
        return takeSettings(
                        restore.isIrrevocable() ? settingsOf(restore, false) : source.settings(),
                        !restore.order().mode().follows())
                .thenCompose(_ -> takeUsers(restore));
    }

    private CompletableFuture<?> takeUsers(Job restore) {
        if (!restore.order().restoresAllKeys()) {
            return CompletableFuture.allOf();
        }
        StandbyUsers users = new StandbyUsers(leader);
        return restore.following().promotion() == Following.Promotion.BY_SWITCHOVER
                ? users.confirm()
                : users.suspendDoubted();
    }

    public void forget(Job restore, Changes changes) {
        changes.delete(pending, Term.rowKey(restore.id()));
    }

    /** What only an abandoned restore has set goes back to its default. */
    private CompletableFuture<?> takeSettings(Map<String, String> settings, boolean forGood) {
        SortedMap<String, String> accepted = new TreeMap<>(settings);
        accepted.entrySet().removeIf(setting -> !isAccepted(setting.getKey(), setting.getValue()));
        return leader.inheritSettings(accepted, forGood);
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
