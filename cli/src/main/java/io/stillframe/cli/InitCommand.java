package io.stillframe.cli;

import io.stillframe.archive.destination.Destinations;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobCalls.RestoreCluster;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Form a new cluster from started nodes. Repeating it changes nothing.")
final class InitCommand extends ClusterAction {
    @Option(
            names = "--nodes",
            paramLabel = "N",
            description =
                    "How many nodes you have started, all of which must answer. Needed if one name in --join stands for many.")
    @Nullable
    Integer nodes;

    @Option(
            names = "--restore",
            paramLabel = "URI",
            description = "Serve nothing until this collection has been restored. Its cluster's settings come back,"
                    + " and its schedules come back paused.")
    @Nullable
    String collection;

    @Mixin
    KeyFileOption key;

    @Option(names = "--as-of", paramLabel = "T", description = RestoreCommand.AS_OF_HELP)
    @Nullable
    Moment asOf;

    @Option(names = "--cluster", paramLabel = "ID", description = CollectionOptions.CLUSTER_HELP)
    @Nullable
    String clusterId;

    @Option(names = "--follow", description = RestoreCommand.FOLLOW_HELP)
    boolean follow;

    @Option(
            names = "--online",
            description =
                    "With --restore, take reads and writes within seconds, and load the keys meanwhile. Returns once"
                            + " the cluster serves. From then on the restore cannot be cancelled.")
    boolean online;

    @Mixin
    IncompleteOption incomplete;

    @Option(names = "--detach", description = "Return once the restore has started.")
    boolean detach;

    @Override
    void run() throws InterruptedException {
        if (online && follow) {
            throw badUsage("--online does not go with --follow, since a standby serves nothing.");
        }
        if (collection != null) {
            formAndRestore(Destinations.normalize(collection));
            return;
        }
        if (key.isGiven() || asOf != null || clusterId != null || follow || online || incomplete.accepted || detach) {
            throw badUsage(
                    "--key-file, --key-command, --as-of, --cluster, --follow, --online, --accept-incomplete and --detach go with --restore URI.");
        }
        Admin.Formed formed = cluster().callAnyNode(new Admin.Init(statedNodes()));
        answer(
                formed,
                () -> "Cluster " + formed.clusterId() + (formed.alreadyFormed() ? " was already" : " is") + " formed.");
    }

    private int statedNodes() {
        if (nodes != null && nodes < 1) {
            throw badUsage("--nodes must be at least 1.");
        }
        return nodes == null ? 0 : nodes;
    }

    private void formAndRestore(String uri) throws InterruptedException {
        cluster().callAnyNode(new Admin.InitForRestore(statedNodes()));
        // An age means another timestamp each time, so the request's id must show that this is a repeat.
        long requestId = asOf instanceof Moment.Ago ago ? ago.age().toNanos() : Remote.newRequestId();
        RestoreCluster restore = new RestoreCluster(
                requestId,
                uri,
                key.keyFile(),
                timestampIn(uri, key.keyFile(), clusterId, asOf),
                clusterId,
                follow,
                incomplete.accepted);
        JobInfo started = cluster().call(online ? new JobCalls.RestoreOnline(restore) : restore);
        if (online && !detach) {
            JobWatch.answerOnceServing(this, started);
        } else {
            JobWatch.answer(this, started, detach);
        }
    }
}
