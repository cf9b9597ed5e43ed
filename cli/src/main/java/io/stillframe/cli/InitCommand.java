package io.stillframe.cli;

import io.stillframe.meta.Admin;
import picocli.CommandLine.Command;

@Command(name = "init", description = "Form a new cluster from started nodes. Repeating it changes nothing.")
final class InitCommand extends ClusterAction {
    @Override
    void run() {
        Admin.Formed formed = cluster().callAnyNode(new Admin.Init());
        answer(
                formed,
                () -> "Cluster " + formed.clusterId() + (formed.alreadyFormed() ? " was already" : " is") + " formed.");
    }
}
