package io.stillframe.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "local",
        description = "Run a cluster on this machine.",
        subcommands = {LocalCommands.Start.class, LocalCommands.Stop.class})
final class LocalCommands extends Helpful {
    @Command(
            name = "start",
            description = "Start those nodes that are not running, on loopback, and return once all serve."
                    + " Options are remembered for the next start.")
    static final class Start extends Action {
        private static final int DEFAULT_NODES = 3;
        private static final int DEFAULT_BASE_PORT = 7400;
        private static final int PORT_MAX = 65_535;

        @Option(
                names = "--dir",
                required = true,
                paramLabel = "DIR",
                description = "Where the nodes keep data and logs.")
        Path dir;

        @Option(names = "--nodes", paramLabel = "N", description = "How many nodes; raise it to add some. Default: 3.")
        @Nullable
        Integer nodes;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "Each node takes 10 ports from here. Default: 7400.")
        @Nullable
        Integer basePort;

        @Option(names = "--tls", description = "Make certificates in DIR/certs, and require them.")
        boolean tls;

        @Option(
                names = "--heap",
                paramLabel = "SIZE",
                description = "Each node's Java heap. Default: STILLFRAME_HEAP, or 1g.")
        @Nullable
        String heap;

        @Option(
                names = "--memory",
                paramLabel = "SIZE",
                converter = Arguments.Size.class,
                description = "Each node's memory for the store. Default: 256MiB.")
        @Nullable
        Long memoryBytes;

        @Option(
                names = "--cores",
                split = "/",
                paramLabel = "LIST",
                description = "Pin each node to its own cores, such as 0-2/3-5/6-8.")
        @Nullable
        List<String> cores;

        @Option(names = "--key-command", paramLabel = "CMD", description = "For each node, as on 'node start'.")
        @Nullable
        String keyCommand;

        @Option(
                names = "--timeout",
                paramLabel = "TIME",
                description = "How long to wait for the nodes to serve. Default: 5m.")
        Duration timeout = Duration.ofMinutes(5);

        @Override
        void run() throws IOException, InterruptedException {
            checkTuning();
            try (LocalCluster cluster = LocalCluster.lock(dir)) {
                LocalCluster.Started started = cluster.start(plan(cluster.savedPlan()), timeout, this::note);
                answer(started, () -> text(started));
            }
        }

        private void checkTuning() {
            if (heap != null && !heap.matches("\\d+[mMgG]")) {
                throw badUsage("--heap must be a size such as 512m or 4g.");
            }
            if (cores != null && !cores.stream().allMatch(list -> list.matches("\\d+([-,]\\d+)*"))) {
                throw badUsage("--cores must be lists of cores with / between nodes, such as 0-2/3-5/6-8.");
            }
        }

        private LocalPlan plan(Optional<LocalPlan> saved) {
            LocalPlan before = saved.orElseGet(() -> LocalPlan.of(
                    nodes == null ? DEFAULT_NODES : nodes, basePort == null ? DEFAULT_BASE_PORT : basePort, tls));
            LocalPlan plan = before.adjusted(nodes, heap, memoryBytes, cores, keyCommand);
            if (plan.nodes() < 1
                    || plan.basePort() < 1
                    || plan.basePort() + (long) plan.nodes() * LocalPlan.PORTS_PER_NODE > PORT_MAX + 1) {
                throw badUsage("--nodes must be at least 1, and their ports must lie between 1 and " + PORT_MAX + ".");
            }
            if (plan.nodes() < before.nodes()
                    || (basePort != null && basePort != before.basePort())
                    || (tls && !before.tls())) {
                throw new Failure(
                        dir + " holds a cluster of " + before.nodes() + " nodes from port " + before.basePort()
                                + (before.tls() ? ", with TLS" : ", without TLS")
                                + ". Start it without --nodes, --base-port and --tls, or choose another --dir.");
            }
            return plan;
        }

        private static String text(LocalCluster.Started started) {
            Table table = new Table("NODE", "PID", "ADDRESS", "REDIS", "HTTP", "LOG");
            started.nodes().forEach(n -> table.row(n.id(), n.pid(), n.addr(), n.resp(), n.http(), n.log()));
            return table + "\n\nConsole: " + started.console() + "\nFor other commands:\n  export STILLFRAME_ADDR="
                    + started.addr()
                    + (started.certs() == null ? "" : "\n  export STILLFRAME_CERTS=" + started.certs());
        }
    }

    @Command(name = "stop", description = "Stop the nodes. Their data stays.")
    static final class Stop extends Action {
        @Option(
                names = "--dir",
                required = true,
                paramLabel = "DIR",
                description = "The directory given to 'local start'.")
        Path dir;

        @Override
        void run() throws IOException, InterruptedException {
            if (!LocalCluster.existsIn(dir)) {
                throw new Failure(dir + " holds no local cluster. Give the directory that 'local start' was given.");
            }
            try (LocalCluster cluster = LocalCluster.lock(dir)) {
                int stopped = cluster.stop();
                answer(Map.of("stopped", stopped), () -> "Stopped " + stopped + " nodes.");
            }
        }
    }
}
