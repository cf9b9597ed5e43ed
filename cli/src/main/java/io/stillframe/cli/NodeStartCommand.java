package io.stillframe.cli;

import io.stillframe.archive.format.KeyCommand;
import io.stillframe.archive.format.KeySource;
import io.stillframe.node.NodeOptions;
import io.stillframe.node.NodeProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "start",
        description = "Run one node in the foreground. SIGTERM stops it gracefully.",
        footer = {"", "STILLFRAME_HEAP sets the Java heap, such as 8g."})
final class NodeStartCommand extends Action {
    /** Tells a supervisor not to start the node again. */
    static final int REMOVED_EXIT_STATUS = 3;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The node's data directory.")
    Path dir;

    @Option(
            names = "--listen",
            converter = Arguments.Address.class,
            required = true,
            paramLabel = "HOST:PORT",
            description = "The native protocol's address. Redis is on the next port, and HTTP on the one after.")
    String listen;

    @Option(
            names = "--advertise",
            converter = Arguments.Name.class,
            paramLabel = "HOST",
            description = "The host by which others reach this node.")
    @Nullable
    String advertise;

    @Option(
            names = "--join",
            split = Arguments.LIST,
            splitSynopsisLabel = ",",
            converter = Arguments.Address.class,
            paramLabel = "HOST:PORT",
            description = "A few of the cluster's nodes; the same list on every node. One DNS name may stand for all.")
    @Nullable
    List<String> join;

    @Option(
            names = "--single-node",
            description =
                    "The cluster has only this node. It serves by itself after a reboot, and no other node can join.")
    boolean singleNode;

    @Option(
            names = "--zone",
            converter = Arguments.Name.class,
            paramLabel = "ZONE",
            description = "The failure domain. Replicas spread across zones.")
    String zone = "";

    @Option(
            names = "--lost-node",
            split = Arguments.LIST,
            splitSynopsisLabel = ",",
            paramLabel = "ID",
            description = "A node whose data is gone for good. After a reboot, no replica waits for its word.")
    List<Integer> lostNodes = new ArrayList<>();

    @Option(names = "--certs", paramLabel = "DIR", description = "Require TLS, with the node certificate in DIR.")
    @Nullable
    Path certs;

    @Option(names = "--insecure", description = "Allow an address other than loopback without TLS.")
    boolean insecure;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = Arguments.Size.class,
            description =
                    "Memory for the store's caches and buffers, such as 4GiB. Up to half of it is in the Java heap.")
    long memoryBytes;

    @Option(names = "--audit-log", paramLabel = "FILE", description = "Default: audit.log in the data directory.")
    @Nullable
    Path auditLog;

    @Option(
            names = "--key-command",
            paramLabel = "CMD",
            description =
                    "A shell command that prints the backup key whose id is in STILLFRAME_KEY_ID, for jobs that were given --key-command.")
    @Nullable
    String keyCommand;

    private record Listening(long pid, String addr, String dir) {}

    @Override
    void run() throws InterruptedException {
        if (singleNode && join != null) {
            throw badUsage("--single-node and --join exclude each other.");
        }
        System.setErr(LogOutput.inFrontOf(System.err));
        DrillFolder.sweep(Path.of(System.getProperty("java.io.tmpdir")));
        Path absoluteDir = dir.toAbsolutePath();
        NodeProcess node = NodeProcess.start(new NodeOptions(
                absoluteDir,
                listen,
                advertise,
                join == null ? List.of() : join,
                singleNode,
                zone,
                lostNodes,
                insecure,
                certs,
                memoryBytes,
                auditLog == null ? absoluteDir.resolve("audit.log") : auditLog,
                new KeySource(keyCommand == null ? null : new KeyCommand(keyCommand))));
        Runtime.getRuntime().addShutdownHook(new Thread(node::close, "stop-node"));
        answer(
                new Listening(ProcessHandle.current().pid(), listen, absoluteDir.toString()),
                () -> "Stillframe " + Main.version() + " is listening on " + listen + ", with data in " + absoluteDir
                        + ".");
        if (node.awaitStop() == NodeProcess.Stop.REMOVED) {
            throw new Failure(
                    "this node has been removed from the cluster. Keep its directory until `stillframe status` shows no"
                            + " under-replicated range. To add this machine again, give it a new --dir",
                    REMOVED_EXIT_STATUS);
        }
    }
}
