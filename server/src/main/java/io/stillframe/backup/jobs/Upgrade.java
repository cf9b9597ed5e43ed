package io.stillframe.backup.jobs;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.Table;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Notes, once and for all, that every node has version 0.3.0 or later. Until then no backup may run beside a restore:
 * an older node cannot export behind a fence, and as the coordinator it would save the wrong versions.
 */
public final class Upgrade {
    private static final String KEY = "backups-beside-restores";

    /** Short, so that a new cluster knows as soon as its founders serve, and before one of them can go missing. */
    private static final Duration FIRST_PAUSE = Duration.ofMillis(10);

    private static final Duration PAUSE_MAX = Duration.ofSeconds(5);

    /** An older node does not know this call. */
    record BacksUpBesideRestores() implements Call<Call.Ok> {}

    record Row(long notedAt) {}

    private final Term term;
    private final Table<Row> table;

    private Upgrade(Term term) {
        this.term = term;
        this.table = term.leader().table("upgrades.1", Row.class);
    }

    public static void serve(Cluster cluster) {
        cluster.handle(BacksUpBesideRestores.class, Role.NODE, _ -> CompletableFuture.completedFuture(new Call.Ok()));
    }

    /** Asks the nodes until they have all answered, or the term ends. */
    static Upgrade watch(Term term) {
        Upgrade upgrade = new Upgrade(term);
        upgrade.askUntilKnown(FIRST_PAUSE);
        return upgrade;
    }

    boolean isComplete() {
        return table.get(KEY) != null;
    }

    private void askUntilKnown(Duration pause) {
        if (!term.leader().isLeading() || isComplete()) {
            return;
        }
        Duration nextPause = Collections.min(List.of(pause.multipliedBy(2), PAUSE_MAX));
        term.cluster().loop().schedule(pause, () -> askUntilKnown(nextPause));
        Futures.all(term.leader().nodes().stream()
                        .filter(node -> node.state().mayReturn())
                        .map(node -> term.cluster().call(node.id(), new BacksUpBesideRestores(), PAUSE_MAX))
                        .toList())
                .thenRun(this::note);
    }

    private void note() {
        if (term.leader().isLeading() && !isComplete()) {
            term.leader().changes().put(table, KEY, new Row(term.time())).commit();
        }
    }
}
