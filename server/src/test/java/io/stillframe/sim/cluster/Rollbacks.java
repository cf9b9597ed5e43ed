package io.stillframe.sim.cluster;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.protocol.Key;
import java.util.List;
import java.util.Map;

/** Rolls the restored keys back to a moment of the backups that were taken by hand. */
record Rollbacks(Stage stage) implements Activity {
    @Override
    public List<Runnable> chores() {
        return List.of(this::rollBack);
    }

    private void rollBack() {
        Operator operator = stage.operator();
        Restores restores = operator.restores();
        if (operator.hasBackups()) {
            long asOf = operator.someCoveredTime();
            Map<Key, String> saved = Restores.valuesOf(restores.backedUpAt(asOf));
            if (!saved.isEmpty()) {
                restores.changeSome();
                long requestId = stage.world().simulator().random().nextLong();
                JobCalls.StartRestore restore =
                        new JobCalls.StartRestore(requestId, Jobs.URI, null, asOf, Keyspace.RESTORED_PREFIX);
                restores.load(new JobCalls.ReplaceKeys(restore), () -> saved, operator::maybeBackUpBeside);
                return;
            }
        }
        restores.fill();
        operator.beginBackup().run();
    }
}
