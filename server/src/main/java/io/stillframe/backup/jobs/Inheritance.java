package io.stillframe.backup.jobs;

import io.stillframe.archive.format.Configuration;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands a cluster's settings and schedules down, through its backups, to the cluster that takes its place. What an
 * operator has set there already stays. Schedules come paused, since the old cluster may be alive and still writing to
 * their collections. A restore keeps its source's configuration in a row, so that it needs no collection to finish.
 */
final class Inheritance {
    private static final Logger LOG = LoggerFactory.getLogger(Inheritance.class);

    /** These slow a restore down to protect traffic, of which there is none yet. */
    private static final String RESTORE_SETTINGS = "restore.";

    private static final String TAKEN_KEY = "taken";

    /** The values that restores have set since one was last complete, which are no operator's. */
    record Taken(List<Admin.SetSetting> settings) {}

    private final MetaLeader leader;
    private final SavedSchedules schedules;
    private final MetaTable<Configuration> pending;
    private final MetaTable<Taken> taken;

    Inheritance(Term term, SavedSchedules schedules) {
        this.leader = term.leader();
        this.schedules = schedules;
        this.pending = leader.table("inheritance.1", Configuration.class);
        this.taken = leader.table("taken-settings.1", Taken.class);
        leader.onOperatorsSetting(this::leaveToOperator);
    }

    /** What a backup saves. */
    Configuration own() {
        return new Configuration(leader.settings().changed(), schedules.saved());
    }

    /** Notes what the restore's cluster inherits once it is complete. */
    void expect(Job restore, @Nullable Configuration source) {
        String key = Term.rowKey(restore.id());
        if (source != null && !source.equals(pending.get(key))) {
            leader.changes().put(pending, key, source).commit();
        }
    }

    /** Takes the settings that shape the ranges, such as the replication factor, before there are any. */
    CompletableFuture<?> takeSettingsEarly(Job restore) {
        SortedMap<String, String> settings = new TreeMap<>(expected(restore).settings());
        settings.keySet().removeIf(name -> name.startsWith(RESTORE_SETTINGS));
        return takeSettings(settings);
    }

    /** Safe to repeat. */
    CompletableFuture<?> take(Job restore) {
        Configuration source = expected(restore);
        source.schedules()
                .forEach(saved -> schedules.adopt(saved, restore.order().collection()));
        return takeSettings(source.settings());
    }

    void forget(Job restore, Changes changes) {
        changes.delete(pending, Term.rowKey(restore.id()));
        if (restore.succeeds() && !takenSoFar().isEmpty()) {
            changes.delete(taken, TAKEN_KEY);
        }
    }

    /** What only an abandoned restore has set goes back to its default. */
    private CompletableFuture<?> takeSettings(Map<String, String> settings) {
        List<Admin.SetSetting> earlier = takenSoFar();
        SortedMap<String, String> wanted = new TreeMap<>(settings);
        earlier.forEach(set -> wanted.computeIfAbsent(set.name(), Inheritance::defaultOf));
        List<Admin.SetSetting> calls = wanted.entrySet().stream()
                .map(setting -> new Admin.SetSetting(setting.getKey(), setting.getValue()))
                .filter(call -> isToChange(call, earlier) && isAccepted(call))
                .toList();
        if (calls.isEmpty()) {
            return CompletableFuture.allOf();
        }
        Taken all = new Taken(
                Stream.concat(earlier.stream(), calls.stream()).distinct().toList());
        return leader.changes()
                .put(taken, TAKEN_KEY, all)
                .commit()
                .thenCompose(_ -> Futures.all(calls.stream().map(leader::set).toList()));
    }

    /** The value alone would not tell, since an operator may set the one that a restore has set. */
    private void leaveToOperator(String name) {
        List<Admin.SetSetting> earlier = takenSoFar();
        List<Admin.SetSetting> others =
                earlier.stream().filter(set -> !set.name().equals(name)).toList();
        if (others.size() < earlier.size()) {
            leader.changes().put(taken, TAKEN_KEY, new Taken(others)).commit();
        }
    }

    private boolean isToChange(Admin.SetSetting call, List<Admin.SetSetting> earlier) {
        String present = leader.settings().changed().get(call.name());
        return present == null
                || (!present.equals(call.value()) && earlier.contains(new Admin.SetSetting(call.name(), present)));
    }

    private List<Admin.SetSetting> takenSoFar() {
        Taken row = taken.get(TAKEN_KEY);
        return row == null ? List.of() : row.settings();
    }

    private static String defaultOf(String name) {
        return Settings.DEFAULTS.text(Setting.named(name));
    }

    /** Another version may have had other settings, which is no reason to stay closed. */
    private boolean isAccepted(Admin.SetSetting call) {
        try {
            var _ = leader.settings().with(call.name(), call.value());
            return true;
        } catch (StillframeException refusal) {
            LOG.warn("A setting of the restored cluster is left out: {}", refusal.getMessage());
            return false;
        }
    }

    private Configuration expected(Job restore) {
        return Objects.requireNonNullElse(pending.get(Term.rowKey(restore.id())), Configuration.NONE);
    }
}
