package io.stillframe.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster of real node processes on free loopback ports, for tests. Nodes are numbered from 0, in a fixed order. */
public final class ProcessCluster implements AutoCloseable {
    private final Path dir;
    private final Launcher local;
    private JsonNode started;

    private ProcessCluster(Path workingDir) {
        this.dir = workingDir.resolve("cluster");
        this.local = new Launcher(workingDir, Map.of());
    }

    /**
     * Returns once the nodes serve.
     *
     * @param workingDir where commands run, and where the cluster makes its directory
     * @param options more options for {@code local start}, such as {@code --tls}
     */
    public static ProcessCluster start(Path workingDir, int nodes, Object... options) throws IOException {
        List<Object> all = new ArrayList<>(List.of(options));
        // Leaves room for one more node.
        all.addAll(List.of("--nodes", nodes, "--base-port", LocalPorts.freeBasePort(nodes + 1)));
        if (!all.contains("--heap")) {
            all.addAll(List.of("--heap", "512m"));
        }
        ProcessCluster cluster = new ProcessCluster(workingDir);
        try {
            cluster.startStopped(all.toArray());
        } catch (RuntimeException | AssertionError e) {
            cluster.close();
            throw e;
        }
        return cluster;
    }

    /** A port for another server that a test starts. */
    public static int freePort() throws IOException {
        return LocalPorts.freeBasePort(1);
    }

    /** Starts the nodes that are not running. */
    public void startStopped(Object... options) {
        List<Object> command = new ArrayList<>(List.of("local", "start", "--dir", dir));
        command.addAll(List.of(options));
        started = local.json(command.toArray());
    }

    /** Runs commands against this cluster, as its admin. */
    public Launcher cli() {
        String addresses = started.get("addr").asText();
        return new Launcher(
                dir.getParent(),
                started.hasNonNull("certs")
                        ? Map.of("STILLFRAME_ADDR", addresses, "STILLFRAME_CERTS", certs().toString())
                        : Map.of("STILLFRAME_ADDR", addresses));
    }

    public Path dir() {
        return dir;
    }

    public Path certs() {
        return dir.resolve("certs");
    }

    public int id(int node) {
        return field(node, "id").asInt();
    }

    public long pid(int node) {
        return field(node, "pid").asLong();
    }

    public String address(int node) {
        return field(node, "addr").asText();
    }

    public String resp(int node) {
        return field(node, "resp").asText();
    }

    public String http(int node) {
        return field(node, "http").asText();
    }

    /** Sends SIGKILL, and waits until the processes are dead. */
    public void kill(int... nodes) throws InterruptedException {
        for (int node : nodes) {
            ProcessHandle process = ProcessHandle.of(pid(node)).orElseThrow();
            process.destroyForcibly();
            Launcher.eventually("the node is dead", () -> Processes.hasEnded(process));
        }
    }

    @Override
    public void close() {
        local.run("local", "stop", "--dir", dir);
    }

    private JsonNode field(int node, String name) {
        return started.get("nodes").get(node).get(name);
    }
}
