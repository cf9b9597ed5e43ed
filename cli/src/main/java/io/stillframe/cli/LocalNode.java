package io.stillframe.cli;

import io.stillframe.node.NodeOptions;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One node of a local cluster: its ports, its files and its process. */
final class LocalNode {
    private static final String DEFAULT_HEAP = "1g";
    private static final int LOG_LINES_SHOWN = 5;

    /** A killed process holds its ports for a moment after it has lost its command line. */
    private static final Duration PORT_RELEASE_MAX = Duration.ofSeconds(5);

    private final Path clusterDir;
    private final LocalPlan plan;
    private final int index;
    private @Nullable Process launched;

    LocalNode(Path clusterDir, LocalPlan plan, int index) {
        this.clusterDir = clusterDir;
        this.plan = plan;
        this.index = index;
    }

    String name() {
        return "node" + (index + 1);
    }

    Path dir() {
        return clusterDir.resolve(name());
    }

    Path log() {
        return clusterDir.resolve(name() + ".log");
    }

    String address() {
        return address(0);
    }

    String address(int portOffset) {
        return LocalPorts.HOST + ":" + (plan.port(index) + portOffset);
    }

    /** The node's process, if it runs. Pids are reused, so one counts only if its command line names this node. */
    Optional<ProcessHandle> process() throws IOException {
        if (launched != null && launched.isAlive()) {
            return Optional.of(launched.toHandle());
        }
        String pid = Files.exists(pidFile()) ? Files.readString(pidFile()).strip() : "";
        return pid.matches("\\d{1,9}")
                ? ProcessHandle.of(Long.parseLong(pid)).filter(this::isThisNode)
                : Optional.empty();
    }

    /** Whether this command has launched the node, and it has stopped since an operator had removed it. */
    boolean provedRemoved() {
        return launched != null && !launched.isAlive() && launched.exitValue() == NodeStartCommand.REMOVED_EXIT_STATUS;
    }

    /** Fails with the end of the log if the node has stopped. */
    ProcessHandle requireRunning() throws IOException {
        Optional<ProcessHandle> process = process();
        if (process.isEmpty()) {
            List<String> lines = Files.readAllLines(log());
            List<String> last = lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size());
            throw new Failure(name() + " has stopped. The end of " + log() + ":\n" + String.join("\n", last));
        }
        return process.get();
    }

    /** Without this check, another program on the port would be taken for this node. */
    void requireFreePorts() throws IOException, InterruptedException {
        Polling polling = new Polling();
        for (int offset = 0; offset <= NodeOptions.HTTP_PORT_OFFSET; offset++) {
            while (!LocalPorts.isFree(plan.port(index) + offset)) {
                if (polling.hasLasted(PORT_RELEASE_MAX)) {
                    throw new Failure(name() + " needs " + address(offset) + ", which is in use. Stop the program"
                            + " that has it, or start a new cluster with another --base-port.");
                }
                polling.pause();
            }
        }
    }

    /** Starts the node in a session of its own, so that it outlives this command, its pipes and its terminal. */
    void launch(@Nullable Path certs) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(command(certs))
                .directory(clusterDir.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(log().toFile()))
                .redirectErrorStream(true);
        builder.environment().putIfAbsent("STILLFRAME_HEAP", DEFAULT_HEAP);
        if (plan.heap() != null) {
            builder.environment().put("STILLFRAME_HEAP", plan.heap());
        }
        launched = builder.start();
        Files.writeString(pidFile(), launched.pid() + "\n");
    }

    private List<String> command(@Nullable Path certs) {
        List<String> command = new ArrayList<>();
        command.add(Processes.detacher());
        if (!plan.cores().isEmpty()) {
            command.addAll(List.of(
                    "taskset", "-c", plan.cores().get(index % plan.cores().size())));
        }
        command.add(Processes.launcher());
        command.addAll(identifyingArguments());
        command.addAll(List.of("--listen", address(), "--memory", plan.memoryBytes() + "B"));
        command.addAll(plan.nodes() == 1 ? List.of("--single-node") : List.of("--join", joinList()));
        if (certs != null) {
            command.addAll(List.of("--certs", certs.toString()));
        }
        if (plan.keyCommand() != null) {
            command.add("--key-command=" + plan.keyCommand());
        }
        return command;
    }

    private String joinList() {
        return IntStream.range(0, plan.founders())
                .mapToObj(founder -> LocalPorts.HOST + ":" + plan.port(founder))
                .collect(Collectors.joining(","));
    }

    private List<String> identifyingArguments() {
        return List.of("node", "start", "--dir", dir().toString());
    }

    private boolean isThisNode(ProcessHandle process) {
        List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
        return Collections.indexOfSubList(arguments, identifyingArguments()) >= 0;
    }

    private Path pidFile() {
        return clusterDir.resolve(name() + ".pid");
    }
}
