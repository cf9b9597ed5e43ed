package io.stillframe.cli;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobCalls.StartRestore;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Restore a collection into a span that has no live keys, or over live ones with --replace.")
final class RestoreCommand extends ClusterAction {
    static final String AS_OF_HELP =
            "The moment to restore: " + Moment.FORMS + ". Default: the newest in the collection.";

    static final String FOLLOW_HELP = "Keep the keys closed and up to date with the collection, until 'job promote'.";

    @Mixin
    CollectionOptions collection;

    @Option(names = "--as-of", paramLabel = "T", description = AS_OF_HELP)
    @Nullable
    Moment asOf;

    @Option(names = "--prefix", paramLabel = "P", description = "Restore only the keys that start with P.")
    Key prefix = Key.EMPTY;

    @Option(
            names = "--into",
            paramLabel = "Q",
            description = "Give the keys the prefix Q in place of P. No live key may start with Q.")
    @Nullable
    Key into;

    @Option(names = "--cluster", paramLabel = "ID", description = CollectionOptions.CLUSTER_HELP)
    @Nullable
    String clusterId;

    @Option(names = "--follow", description = FOLLOW_HELP)
    boolean follow;

    @Option(
            names = "--rejoin",
            description = "With --follow, make a former source its successor's standby, without a full copy.")
    boolean rejoin;

    @Option(
            names = "--dropped",
            paramLabel = "FILE",
            description = "With --rejoin, first save the writes that the successor lacks to this new file.")
    @Nullable
    Path dropped;

    @Option(
            names = "--replace",
            description = "Roll the live keys under --prefix back, all at once. Later writes are lost.")
    boolean replace;

    @Option(
            names = "--dry-run",
            description = "With --replace, only count the keys that it would add, change and delete.")
    boolean dryRun;

    @Mixin
    IncompleteOption incomplete;

    @Option(names = "--detach", description = "Return once the job has started.")
    boolean detach;

    @Override
    void run() throws IOException, InterruptedException {
        if (follow && replace) {
            throw badUsage("--follow and --replace cannot be combined.");
        }
        if (into != null && (follow || replace)) {
            throw badUsage(
                    "--into restores beside the live keys, so it cannot be combined with --follow or --replace.");
        }
        if (dryRun && !replace) {
            throw badUsage("--dry-run counts what --replace would change, so it needs --replace.");
        }
        if (rejoin || dropped != null) {
            rejoin();
            return;
        }
        StartRestore restore = new StartRestore(
                Remote.newRequestId(),
                collection.uri(),
                collection.keyFile(),
                timestampIn(collection.uri(), collection.keyFile(), clusterId, asOf),
                prefix,
                clusterId,
                incomplete.accepted);
        Call<JobInfo> call = restore;
        if (follow) {
            call = new JobCalls.StartStandby(restore);
        } else if (replace) {
            call = dryRun ? new JobCalls.DryRunReplace(restore) : new JobCalls.ReplaceKeys(restore);
        } else if (into != null) {
            call = new JobCalls.RestoreInto(restore, into);
        }
        JobWatch.answer(this, cluster().call(call), detach);
    }

    private void rejoin() throws IOException, InterruptedException {
        if (!rejoin || !follow || dropped == null) {
            throw badUsage(
                    "--rejoin drops the writes that the successor lacks, and saves them first. Give --follow --rejoin --dropped FILE together.");
        }
        if (asOf != null || !prefix.isEmpty()) {
            throw badUsage("--rejoin follows all keys to their newest state, so it takes no --as-of or --prefix.");
        }
        new Rejoining(this, dropped)
                .run(
                        new RejoinCalls.StartRejoin(
                                Remote.newRequestId(),
                                collection.uri(),
                                collection.keyFile(),
                                clusterId,
                                incomplete.accepted),
                        detach);
    }
}
