package io.stillframe.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stillframe.node.NodeOptions;
import io.stillframe.protocol.Json;
import io.stillframe.security.Certificates;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A cluster of node processes on this machine, in one directory. Only one command at a time holds it. */
final class LocalCluster implements AutoCloseable {
    private static final String PLAN_FILE = "local.json";
    private static final Duration GRACEFUL_STOP_MAX = Duration.ofSeconds(20);

    private final Path dir;
    private final FileChannel lock;

    record Node(int id, long pid, String addr, String resp, String http, String dir, String log) {}

    /** The running cluster. {@code addr} lists every node, as {@code --addr} takes them. */
    record Started(
            List<Node> nodes,
            String addr,
            String console,
            @Nullable String certs) {}

    private LocalCluster(Path dir, FileChannel lock) {
        this.dir = dir;
        this.lock = lock;
    }

    static boolean existsIn(Path dir) {
        return Files.exists(dir.resolve(PLAN_FILE));
    }

    static LocalCluster lock(Path dir) throws IOException {
        Files.createDirectories(dir);
        FileChannel lock = FileChannel.open(dir.resolve("local.lock"), CREATE, WRITE);
        lock.lock();
        return new LocalCluster(dir.toRealPath(), lock);
    }

    Optional<LocalPlan> savedPlan() throws IOException {
        if (!existsIn(dir)) {
            return Optional.empty();
        }
        LocalPlan plan = Json.fromBytes(Files.readAllBytes(dir.resolve(PLAN_FILE)), LocalPlan.class);
        if (plan.format() != LocalPlan.FORMAT) {
            throw new Failure(dir.resolve(PLAN_FILE) + " has format " + plan.format() + ", but this version reads "
                    + LocalPlan.FORMAT + ". Use the version of Stillframe that made it.");
        }
        return Optional.of(plan);
    }

    /** Starts the nodes that are not running, forms the cluster if it is new, and waits until all serve. */
    Started start(LocalPlan plan, Duration timeout, Consumer<String> warn) throws IOException, InterruptedException {
        if (plan.nodes() > 1 && savedPlan().filter(saved -> saved.nodes() == 1).isPresent()) {
            stop(); // It runs with --single-node.
        }
        List<LocalNode> nodes = nodes(plan);
        List<LocalNode> stopped = new ArrayList<>();
        for (LocalNode node : nodes) {
            if (node.process().isEmpty()) {
                node.requireFreePorts();
                stopped.add(node);
            }
        }
        save(plan);
        Path certs = plan.tls() ? certificates() : null;
        for (LocalNode node : stopped) {
            node.launch(certs);
        }
        List<String> addresses = nodes.stream().map(LocalNode::address).toList();
        try (Remote remote = new Remote(addresses, certs)) {
            List<Integer> ids = new LocalStartup(nodes, remote, timeout).await(warn);
            List<Node> started = new ArrayList<>();
            List<LocalNode> members =
                    nodes.stream().filter(node -> !node.provedRemoved()).toList();
            for (int i = 0; i < members.size(); i++) {
                started.add(describe(members.get(i), ids.get(i)));
            }
            String console =
                    (plan.tls() ? "https://" : "http://") + started.getFirst().http() + "/";
            return new Started(
                    started,
                    String.join(",", members.stream().map(LocalNode::address).toList()),
                    console,
                    certs == null ? null : certs.toString());
        }
    }

    /** Returns how many nodes were running. One that does not stop gracefully is killed, which loses nothing. */
    int stop() throws IOException, InterruptedException {
        List<LocalNode> nodes = savedPlan().map(this::nodes).orElse(List.of());
        List<ProcessHandle> running = processes(nodes);
        int count = running.size();
        running.forEach(ProcessHandle::destroy);
        Polling polling = new Polling();
        while (!running.isEmpty()) {
            if (polling.hasLasted(GRACEFUL_STOP_MAX.multipliedBy(2))) {
                throw new Failure("could not stop process " + running.getFirst().pid() + ". Is it another user's?");
            }
            if (polling.hasLasted(GRACEFUL_STOP_MAX)) {
                running.forEach(ProcessHandle::destroyForcibly);
            }
            polling.pause();
            running.removeIf(Processes::hasEnded);
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private List<LocalNode> nodes(LocalPlan plan) {
        return IntStream.range(0, plan.nodes())
                .mapToObj(index -> new LocalNode(dir, plan, index))
                .toList();
    }

    private static List<ProcessHandle> processes(List<LocalNode> nodes) throws IOException {
        List<ProcessHandle> running = new ArrayList<>();
        for (LocalNode node : nodes) {
            node.process().ifPresent(running::add);
        }
        return running;
    }

    private static Node describe(LocalNode node, int id) throws IOException {
        return new Node(
                id,
                node.requireRunning().pid(),
                node.address(),
                node.address(NodeOptions.RESP_PORT_OFFSET),
                node.address(NodeOptions.HTTP_PORT_OFFSET),
                node.dir().toString(),
                node.log().toString());
    }

    private void save(LocalPlan plan) throws IOException {
        Path draft = Files.write(dir.resolve(PLAN_FILE + ".new"), Json.toBytes(plan));
        Files.move(draft, dir.resolve(PLAN_FILE), StandardCopyOption.ATOMIC_MOVE);
    }

    private Path certificates() {
        Path certs = dir.resolve("certs");
        Certificates.create(certs, List.of());
        return certs;
    }
}
