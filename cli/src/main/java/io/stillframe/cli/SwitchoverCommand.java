package io.stillframe.cli;

import io.stillframe.backup.switchover.Switchover;
import io.stillframe.backup.switchover.SwitchoverService;
import io.stillframe.net.Addresses;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "switchover",
        description = {
            "Have this cluster's standby take its place, with every write, its users and its schedules. This cluster becomes the standby.",
            "Repeat it to finish one that was cut off."
        })
final class SwitchoverCommand extends ClusterAction {
    @Option(
            names = "--to",
            required = true,
            split = Arguments.LIST,
            splitSynopsisLabel = ",",
            converter = Arguments.Name.class,
            paramLabel = "HOST:PORT",
            description = "Some of the standby's nodes.")
    List<String> to = List.of();

    @Override
    void run() {
        try {
            to.forEach(Addresses::parse);
        } catch (StillframeException e) {
            throw badUsage(e.getMessage());
        }
        SwitchoverService.rehearse();
        long startNanos = System.nanoTime();
        Switchover.Result result = cluster()
                .switchOver(
                        to,
                        step -> note("%6.2f s  %s".formatted((System.nanoTime() - startNanos) / 1e9, step.activity())));
        answer(
                result,
                () ->
                        "Cluster %s serves at %s, with every write up to %s. The pause was %.2f s.%nCluster %s is its standby, by job %d."
                                .formatted(
                                        result.to(),
                                        String.join(",", result.addresses()),
                                        Timestamps.format(result.asOf()),
                                        result.pauseSeconds(),
                                        result.from(),
                                        result.standbyJob()));
    }
}
